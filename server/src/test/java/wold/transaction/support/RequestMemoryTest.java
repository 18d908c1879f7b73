package wold.transaction.support;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestMemoryTest {
    @Test
    void admitsTheLastVoteOfATransactionThatAloneExceedsTwiceItsBudget() {
        var memory = new RequestMemory(8 << 20);
        memory.reserveWrite(RequestMemory.MAX_TRANSACTION_BYTES);
        memory.reserveWrite(RequestMemory.MAX_TRANSACTION_BYTES - 400_000);
        assertThat(memory.canContinueWrite(400_000)).isTrue();

        memory.reserveWrite(RequestMemory.MAX_TRANSACTION_BYTES);
        assertThat(memory.canContinueWrite(400_000)).isFalse();
    }
}
