package wold.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.core.SdkField;
import software.amazon.awssdk.core.SdkPojo;
import software.amazon.awssdk.core.util.SdkAutoConstructList;
import software.amazon.awssdk.core.util.SdkAutoConstructMap;
import software.amazon.awssdk.services.dynamodb.model.TransactWriteItem;

/** Derives payload digests. They outlive the process, so their definition must never change. */
final class Digests {
    private static final Set<String> SET_TYPES = Set.of("SS", "NS", "BS");

    private Digests() {}

    /** Returns a digest that does not depend on the iteration order of maps and sets. */
    static String digestItems(List<TransactWriteItem> items) {
        return digestValue(items);
    }

    private static String digestValue(Object value) {
        if (value instanceof SdkPojo pojo) {
            return hashParts(
                    "object",
                    pojo.sdkFields().stream()
                            .flatMap(field -> digestField(pojo, field))
                            .sorted());
        }
        if (value instanceof Map<?, ?> map) {
            return hashParts(
                    "map",
                    map.entrySet().stream()
                            .map(entry -> digestValue(List.of(entry.getKey(), entry.getValue())))
                            .sorted());
        }
        if (value instanceof List<?> list) {
            return hashParts("list", list.stream().map(Digests::digestValue));
        }
        if (value instanceof SdkBytes bytes) {
            return hashParts("bytes", Stream.of(HexFormat.of().formatHex(bytes.asByteArrayUnsafe())));
        }
        return hashParts("text", Stream.of(value.toString()));
    }

    /** An unset field contributes nothing, so a field that a later SDK adds does not change the digest. */
    private static Stream<String> digestField(SdkPojo pojo, SdkField<?> field) {
        Object value = field.getValueOrDefault(pojo);
        if (value == null || value instanceof SdkAutoConstructList || value instanceof SdkAutoConstructMap) {
            return Stream.empty();
        }
        String digest = value instanceof List<?> elements && SET_TYPES.contains(field.memberName())
                ? hashParts("set", elements.stream().map(Digests::digestValue).sorted())
                : digestValue(value);
        return Stream.of(field.memberName() + "=" + digest);
    }

    private static String hashParts(String kind, Stream<String> parts) {
        MessageDigest sha256;
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java runtime provides SHA-256", e);
        }
        Stream.concat(Stream.of(kind), parts).forEachOrdered(part -> {
            byte[] bytes = part.getBytes(UTF_8);
            sha256.update(ByteBuffer.allocate(4).putInt(bytes.length).array());
            sha256.update(bytes);
        });
        return HexFormat.of().formatHex(sha256.digest());
    }
}
