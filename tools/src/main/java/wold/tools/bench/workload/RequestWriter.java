package wold.tools.bench.workload;

import static wold.tools.bench.workload.JsonBuffer.createFragment;

import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.tools.bench.workload.Dataset.Entity;

/** Writes the workload's request bodies as an SDK would serialize them. One thread may use an instance. */
public final class RequestWriter {
    private static final byte[] MEMBER_PREFIX = createFragment("member-");
    private static final byte[] MERCHANT_PREFIX = createFragment("merchant-");
    private static final byte[] END_VALUE = createFragment("'}");
    private static final byte[] START_TRANSACTION = createFragment("{'TransactItems':[");
    private static final byte[] TOKEN = createFragment("],'ClientRequestToken':'");
    private static final byte[] DEBIT =
            createFragment("},'UpdateExpression':'SET #balance = #balance - :amount, #updated_at = :now',"
                    + "'ConditionExpression':'#balance >= :amount',"
                    + "'ExpressionAttributeNames':{'#balance':'balance','#updated_at':'updated_at'},"
                    + "'ExpressionAttributeValues':{':amount':{'N':'");
    private static final byte[] CREDIT =
            createFragment("},'UpdateExpression':'SET #balance = #balance + :amount, #updated_at = :now',"
                    + "'ExpressionAttributeNames':{'#balance':'balance','#updated_at':'updated_at'},"
                    + "'ExpressionAttributeValues':{':amount':{'N':'");
    private static final byte[] NOW = createFragment("'},':now':{'N':'");
    private static final byte[] END_UPDATE = createFragment("'}}}}");
    private static final byte[] AMOUNT = createFragment(",'amount':{'N':'");
    private static final byte[] CREATED_AT = createFragment(",'created_at':{'N':'");
    private static final byte[] DETAIL = createFragment("'},'detail':{'B':'");
    private static final byte[] IF_ABSENT =
            createFragment("'}},'ConditionExpression':'attribute_not_exists(#event_id)',"
                    + "'ExpressionAttributeNames':{'#event_id':'event_id'}}}");
    private static final byte[] ADD_TO_COUNTER =
            createFragment("},'UpdateExpression':'ADD #count :one, #total :points',"
                    + "'ExpressionAttributeNames':{'#count':'purchase_count','#total':'points_total'},"
                    + "'ExpressionAttributeValues':{':one':{'N':'1'},':points':{'N':'");
    private static final byte[] IF_ACTIVE = createFragment("},'ConditionExpression':'#status = :active',"
            + "'ExpressionAttributeNames':{'#status':'status'},"
            + "'ExpressionAttributeValues':{':active':{'S':'active'}}}}");
    private static final byte[] END_READ = createFragment("},'ConsistentRead':true,"
            + "'ProjectionExpression':'#balance','ExpressionAttributeNames':{'#balance':'balance'}}");
    private static final byte[] START_PUT_REQUEST = createFragment("{'PutRequest':{'Item':{");
    private static final byte[] BALANCE = createFragment(",'balance':{'N':'");
    private static final byte[] TIER = createFragment("'},'tier':{'S':'standard'},'updated_at':{'N':'");
    private static final byte[] PROFILE = createFragment("'},'profile':{'B':'");
    private static final byte[] ACTIVE = createFragment(",'status':{'S':'active'},'name':{'S':'Merchant ");
    private static final byte[] SUSPENDED = createFragment(",'status':{'S':'suspended'},'name':{'S':'Merchant ");
    private static final byte[] ZERO_COUNTER = createFragment(",'purchase_count':{'N':'0'},'points_total':{'N':'0");
    private static final byte[] END_BATCH = createFragment("]}}");

    private final Dataset dataset;
    private final KeyType keyType;
    private final JsonBuffer buffer = new JsonBuffer();
    private final byte[] memberId;
    private final byte[] merchantId;
    private final byte[] eventId;
    private final byte[] startAccountUpdate;
    private final byte[] startEventPut;
    private final byte[] startCounterUpdate;
    private final byte[] startStatusCheck;
    private final byte[] startRead;
    private final byte[] startStatement;

    /** By entity, the start of the {@code pk} attribute of the single table. */
    private final byte[][] startPartitionKey = new byte[Entity.values().length][];

    public RequestWriter(Dataset dataset) {
        this.dataset = dataset;
        keyType = dataset.keyType();
        memberId = createFragment("'member_id':{'%s':'".formatted(keyType.getAttributeType()));
        merchantId = createFragment("'merchant_id':{'%s':'".formatted(keyType.getAttributeType()));
        eventId = createFragment(",'event_id':{'%s':'".formatted(keyType.getAttributeType()));
        startAccountUpdate = createFragment("{'Update':{'TableName':'" + getName(Entity.ACCOUNT) + "','Key':{");
        startEventPut = createFragment(",{'Put':{'TableName':'" + getName(Entity.EVENT) + "','Item':{");
        startCounterUpdate = createFragment(",{'Update':{'TableName':'" + getName(Entity.COUNTER) + "','Key':{");
        startStatusCheck = createFragment(",{'ConditionCheck':{'TableName':'" + getName(Entity.MERCHANT) + "','Key':{");
        startRead = createFragment("{'TableName':'" + getName(Entity.ACCOUNT) + "','Key':{");
        startStatement = createFragment("{'TableName':'" + getName(Entity.EVENT) + "','ConsistentRead':true,"
                + "'KeyConditionExpression':'member_id = :member','ExpressionAttributeValues':{':member':{'"
                + keyType.getAttributeType() + "':'");
        for (Entity entity : Entity.values()) {
            startPartitionKey[entity.ordinal()] = createFragment("'pk':{'S':'" + entity.name() + "#");
        }
    }

    private String getName(Entity entity) {
        return dataset.getTable(entity).name();
    }

    /** Returns a TransactWriteItems body. Equal arguments give equal bytes, as a resend requires. */
    public byte[] writeTransaction(Transaction transaction, UUID token) {
        var detailRandom = new SplittableRandom(transaction.eventIdHigh());
        buffer.append(START_TRANSACTION);
        for (int row = 0; row < transaction.members().length; row++) {
            int amount = transaction.amounts()[row];
            if (amount != 0) {
                if (row > 0) {
                    buffer.append(',');
                }
                buffer.append(startAccountUpdate);
                appendKey(Entity.ACCOUNT, transaction.members()[row]);
                buffer.append(amount < 0 ? DEBIT : CREDIT).appendNumber(Math.abs(amount));
                buffer.append(NOW).appendNumber(transaction.createdAtMillis()).append(END_UPDATE);
            }
            appendEventPut(transaction, row, detailRandom);
            if (row == 0 && transaction.isPurchase()) {
                buffer.append(startCounterUpdate);
                appendKey(Entity.COUNTER, transaction.merchant());
                buffer.append(ADD_TO_COUNTER)
                        .appendNumber(transaction.sumDebits())
                        .append(END_UPDATE);
                buffer.append(startStatusCheck);
                appendKey(Entity.MERCHANT, transaction.merchant());
                buffer.append(IF_ACTIVE);
            }
        }
        buffer.append(TOKEN).appendUuid(token.getMostSignificantBits(), token.getLeastSignificantBits());
        return buffer.append(END_VALUE).takeBytes();
    }

    private void appendEventPut(Transaction transaction, int row, RandomGenerator random) {
        long high = transaction.eventIdHigh();
        long low = transaction.eventIdLow() | row;
        buffer.append(startEventPut);
        if (dataset.singleTable()) {
            buffer.append(startPartitionKey[Entity.EVENT.ordinal()]);
            buffer.appendUuid(high, low).append(END_VALUE).append(',');
        }
        appendEventKey(transaction.members()[row], high, low);
        appendEventValues(transaction.amounts()[row], transaction.merchant(), transaction.createdAtMillis(), random);
        buffer.append(IF_ABSENT);
    }

    private void appendEventKey(int member, long eventIdHigh, long eventIdLow) {
        appendIdAttribute(Entity.ACCOUNT, member);
        keyType.appendEventId(buffer.append(eventId), eventIdHigh, eventIdLow).append(END_VALUE);
    }

    /** Leaves the string of the last attribute open. */
    private void appendEventValues(int amount, int merchant, long createdAtMillis, RandomGenerator random) {
        buffer.append(AMOUNT).appendNumber(amount).append(END_VALUE).append(',');
        appendIdAttribute(Entity.MERCHANT, merchant);
        buffer.append(CREATED_AT).appendNumber(createdAtMillis);
        buffer.append(DETAIL).appendRandomBase64(dataset.getDetailBytes(), random);
    }

    /** Returns a Query body for the event rows of {@code member} that follow {@code lastKey}. */
    public byte[] writeStatementQuery(int member, @Nullable JsonNode lastKey) {
        keyType.appendId(buffer.append(startStatement), MEMBER_PREFIX, member)
                .append(END_VALUE)
                .append('}');
        if (lastKey != null) {
            buffer.append(createFragment(",'ExclusiveStartKey':" + lastKey));
        }
        return buffer.append('}').takeBytes();
    }

    /** Returns a GetItem body for the balance of {@code member}. */
    public byte[] writeBalanceRead(int member) {
        buffer.append(startRead);
        appendKey(Entity.ACCOUNT, member);
        return buffer.append(END_READ).takeBytes();
    }

    /** Returns the key of an account, merchant or counter as a JSON object. */
    public byte[] writeKey(Entity entity, int index) {
        buffer.append('{');
        appendKey(entity, index);
        return buffer.append('}').takeBytes();
    }

    /** Returns a BatchWriteItem body that puts the opening state of the items with {@code indexes}. */
    public byte[] writeOpeningState(Entity entity, int[] indexes, RandomGenerator random) {
        buffer.append(createFragment("{'RequestItems':{'" + getName(entity) + "':["));
        for (int index : indexes) {
            if (index != indexes[0]) {
                buffer.append(',');
            }
            buffer.append(START_PUT_REQUEST);
            appendKey(entity, index);
            if (dataset.singleTable()) {
                buffer.append(',');
                appendIdAttribute(entity, index);
            }
            switch (entity) {
                case ACCOUNT -> {
                    buffer.append(BALANCE).appendNumber(Dataset.getOpeningBalance(index));
                    buffer.append(TIER).appendNumber(System.currentTimeMillis());
                    buffer.append(PROFILE).appendRandomBase64(dataset.getProfileBytes(), random);
                }
                case MERCHANT ->
                    buffer.append(Dataset.isSuspended(index) ? SUSPENDED : ACTIVE)
                            .appendNumber(index);
                case COUNTER -> buffer.append(ZERO_COUNTER);
                case EVENT -> throw new IllegalArgumentException("entity=EVENT has no opening state");
            }
            buffer.append(END_UPDATE);
        }
        return buffer.append(END_BATCH).takeBytes();
    }

    /**
     * Returns a BatchWriteItem body that puts history rows. The rows of all {@code members} are numbered consecutively,
     * and the batch has those from {@code startOrdinal} to {@code endOrdinal}, exclusive.
     */
    public byte[] writeHistory(int[] members, long startOrdinal, long endOrdinal) {
        buffer.append(createFragment("{'RequestItems':{'" + getName(Entity.EVENT) + "':["));
        for (long ordinal = startOrdinal; ordinal < endOrdinal; ordinal++) {
            if (ordinal > startOrdinal) {
                buffer.append(',');
            }
            int member = members[(int) (ordinal / dataset.historyRowsPerMember())];
            HistoryRow row = HistoryRow.createRow(dataset, member, (int) (ordinal % dataset.historyRowsPerMember()));
            buffer.append(START_PUT_REQUEST);
            appendEventKey(member, row.eventIdHigh(), row.eventIdLow());
            appendEventValues(
                    row.amount(), row.merchant(), row.createdAtMillis(), new SplittableRandom(row.eventIdHigh()));
            buffer.append(END_UPDATE);
        }
        return buffer.append(END_BATCH).takeBytes();
    }

    /** Returns the hash that selects the shard of an account, merchant or counter. */
    public int hashPartitionKey(Entity entity, int index) {
        return dataset.singleTable()
                ? buffer.append(createFragment(entity.name() + "#"))
                        .appendNumber(index)
                        .takePartitionHash()
                : keyType.hashId(buffer, entity == Entity.ACCOUNT ? MEMBER_PREFIX : MERCHANT_PREFIX, index);
    }

    private void appendKey(Entity entity, int index) {
        if (dataset.singleTable()) {
            buffer.append(startPartitionKey[entity.ordinal()])
                    .appendNumber(index)
                    .append(END_VALUE);
        } else {
            appendIdAttribute(entity, index);
        }
    }

    private void appendIdAttribute(Entity entity, int index) {
        boolean member = entity == Entity.ACCOUNT;
        buffer.append(member ? memberId : merchantId);
        keyType.appendId(buffer, member ? MEMBER_PREFIX : MERCHANT_PREFIX, index)
                .append(END_VALUE);
    }
}
