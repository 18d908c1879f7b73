package wold.transaction.support;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wold.load.AdmissionPolicy;
import wold.load.PolicyFixture;
import wold.load.Refusal;
import wold.runtime.ByteBudget;

class RequestMemoryTest {
    @Test
    void admitsTheLastVoteOfATransactionThatAloneExceedsTwiceItsBudget() {
        var memory = new RequestMemory(8 << 20);
        AdmissionPolicy policy = PolicyFixture.createPolicy();
        ByteBudget budget = memory.getWriteBudget(400_000);
        memory.reserveWrite(RequestMemory.MAX_TRANSACTION_BYTES);
        memory.reserveWrite(RequestMemory.MAX_TRANSACTION_BYTES - 400_000);
        assertThat(policy.checkVoteMemory(budget, memory.getOverdraftBytes(budget)))
                .isNull();

        memory.reserveWrite(RequestMemory.MAX_TRANSACTION_BYTES);
        assertThat(policy.checkVoteMemory(budget, memory.getOverdraftBytes(budget)))
                .isEqualTo(Refusal.VOTE_MEMORY);
    }
}
