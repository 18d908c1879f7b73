package wold.client;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.dynamodb.model.AttributeValue;
import software.amazon.awssdk.services.dynamodb.model.CancellationReason;

/**
 * Encodes and decodes the item that holds the outcome of an idempotency key. Only a commit has the attribute {@code
 * payload_digest}, because clients up to 0.2.0 read every item with their digest in that attribute as a commit.
 */
public final class IdempotencyItem {
    /** The condition of every write of the item, so that the first outcome is the only one. */
    public static final String ABSENCE_CONDITION = "attribute_not_exists(" + WoldClient.KEY_ATTRIBUTE + ")";

    /** Holds {@link #DECLINED} or {@link #CANCELLED}. The item of a commit lacks this attribute. */
    public static final String STATUS_ATTRIBUTE = "key_status";

    public static final String DECLINED = "DECLINED";
    public static final String CANCELLED = "CANCELLED";

    /** The reasons of a decline: a list of maps with the members Code, Message and Item of a CancellationReason. */
    public static final String REASONS_ATTRIBUTE = "declined_reasons";

    private static final String COMMITTED_DIGEST_ATTRIBUTE = "payload_digest";
    private static final String DECLINED_DIGEST_ATTRIBUTE = "declined_digest";

    /** With four bytes for each code point, 99 messages fit into one item. */
    private static final int MAX_MESSAGE_CODE_POINTS = 900;

    private final String idempotencyKey;
    private final AttributeValue digest;
    private final int actionCount;
    private final @Nullable KeyExpiry expiry;

    IdempotencyItem(String idempotencyKey, String digest, int actionCount, @Nullable KeyExpiry expiry) {
        this.idempotencyKey = idempotencyKey;
        this.digest = AttributeValue.fromS(digest);
        this.actionCount = actionCount;
        this.expiry = expiry;
    }

    Map<String, AttributeValue> encodeKey() {
        return Map.of(WoldClient.KEY_ATTRIBUTE, AttributeValue.fromS(idempotencyKey));
    }

    Map<String, AttributeValue> encodeCommit() {
        return encodeItem(COMMITTED_DIGEST_ATTRIBUTE);
    }

    Map<String, AttributeValue> encodeDecline(List<CancellationReason> reasons, boolean includesItems) {
        Map<String, AttributeValue> item = encodeItem(DECLINED_DIGEST_ATTRIBUTE);
        item.put(STATUS_ATTRIBUTE, AttributeValue.fromS(DECLINED));
        item.put(
                REASONS_ATTRIBUTE,
                AttributeValue.fromL(reasons.stream()
                        .map(reason -> encodeReason(reason, includesItems))
                        .toList()));
        return item;
    }

    /** Returns the outcome of this call, given that the key has {@code storedItem}. */
    Outcome decodeOutcome(Map<String, AttributeValue> storedItem) {
        if (digest.equals(storedItem.get(COMMITTED_DIGEST_ATTRIBUTE))) {
            return new Outcome.Committed();
        }
        AttributeValue reasons = storedItem.get(REASONS_ATTRIBUTE);
        if (reasons != null && digest.equals(storedItem.get(DECLINED_DIGEST_ATTRIBUTE))) {
            return new Outcome.Declined(
                    reasons.l().stream().map(reason -> decodeReason(reason.m())).toList());
        }
        if (AttributeValue.fromS(CANCELLED).equals(storedItem.get(STATUS_ATTRIBUTE))) {
            return new Outcome.Declined(Collections.nCopies(
                    actionCount, CancellationReason.builder().code("None").build()));
        }
        return new Outcome.KeyReused();
    }

    private Map<String, AttributeValue> encodeItem(String digestAttribute) {
        Map<String, AttributeValue> item = new HashMap<>(encodeKey());
        item.put(digestAttribute, digest);
        if (expiry != null) {
            item.put(WoldClient.EXPIRY_ATTRIBUTE, AttributeValue.fromN(Long.toString(expiry.computeEpochSecond())));
        }
        return item;
    }

    private static AttributeValue encodeReason(CancellationReason reason, boolean includesItem) {
        Map<String, AttributeValue> members = new HashMap<>();
        members.put("Code", AttributeValue.fromS(reason.code()));
        if (reason.message() != null) {
            int[] codePoints =
                    reason.message().codePoints().limit(MAX_MESSAGE_CODE_POINTS).toArray();
            members.put("Message", AttributeValue.fromS(new String(codePoints, 0, codePoints.length)));
        }
        if (includesItem && reason.hasItem()) {
            members.put("Item", AttributeValue.fromM(reason.item()));
        }
        return AttributeValue.fromM(members);
    }

    private static CancellationReason decodeReason(Map<String, AttributeValue> members) {
        AttributeValue message = members.get("Message");
        AttributeValue item = members.get("Item");
        return CancellationReason.builder()
                .code(Objects.requireNonNull(members.get("Code")).s())
                .message(message == null ? null : message.s())
                .item(item == null ? null : item.m())
                .build();
    }
}
