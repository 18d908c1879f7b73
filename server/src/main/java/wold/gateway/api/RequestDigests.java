package wold.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.gateway.json.Violations;
import wold.item.Digest;
import wold.transaction.protocol.WriteId;

/** Derives the ledger's identifiers. The first byte keeps tokens and the ids of plain writes apart. */
public final class RequestDigests {
    private static final int TOKEN_DOMAIN = 1;
    private static final int INVOCATION_DOMAIN = 2;
    private static final int WRITE_DOMAIN = 3;
    public static final int MAX_TOKEN_CHARS = 36;

    /** In place of an access key's id, it gives a digest that survives the rotation of a client's key. */
    static final String ANY_KEY_ID = "";

    private static final int MAX_RETAINED_BYTES = 64 << 10;

    private ByteWriter input = new ByteWriter(256);

    /** A token has the same meaning for every access key, so that it survives the rotation of a client's key. */
    public Digest digestToken(String token) {
        int length = token.codePointCount(0, token.length());
        if (length < 1 || length > MAX_TOKEN_CHARS) {
            throw Violations.createError(
                    "ClientRequestToken", token, Violations.formatLengthConstraint(length, 1, MAX_TOKEN_CHARS));
        }
        input.truncate(0).writeByte(TOKEN_DOMAIN).writeBytes(token.getBytes(UTF_8));
        return Digest.compute(input.getArray(), 0, input.getLength());
    }

    public void beginPayload() {
        input = input.getArray().length > MAX_RETAINED_BYTES ? new ByteWriter(256) : input.truncate(0);
    }

    /** {@code keyAttributes} is null if {@code program} contains them. */
    public void addPayloadAction(String tableName, byte[] program, byte @Nullable [] keyAttributes) {
        input.writeByte(tableName.length()).writeAscii(tableName);
        input.writeBytes(program).writeNullableBytes(keyAttributes);
    }

    /** Returns the digest of the actions since {@link #beginPayload}, which a table's deletion does not change. */
    public Digest digestPayload() {
        Digest digest = Digest.compute(input.getArray(), 0, input.getLength());
        beginPayload();
        return digest;
    }

    /** Has the table's name in place of the id in {@code itemKey}, so that a table's deletion does not change it. */
    Digest digestWrite(String accessKeyId, CharSequence invocationId, String tableName, byte[] itemKey) {
        beginInvocation(WRITE_DOMAIN, accessKeyId, invocationId)
                .writeBytes(tableName.getBytes(UTF_8))
                .writeRaw(itemKey, Integer.BYTES, itemKey.length - Integer.BYTES);
        return Digest.compute(input.getArray(), 0, input.getLength());
    }

    WriteId.@Nullable Legacy digestLegacyWrite(
            String accessKeyId, CharSequence invocationId, int legacyTableId, byte[] itemKey) {
        if (legacyTableId == 0) {
            return null;
        }
        byte[] legacyKey =
                ByteBuffer.wrap(itemKey.clone()).putInt(legacyTableId).array();
        return new WriteId.Legacy(digestInvocation(accessKeyId, invocationId, legacyKey), legacyTableId);
    }

    Digest digestInvocation(String accessKeyId, CharSequence invocationId, byte[] target) {
        beginInvocation(INVOCATION_DOMAIN, accessKeyId, invocationId).writeBytes(target);
        return Digest.compute(input.getArray(), 0, input.getLength());
    }

    private ByteWriter beginInvocation(int domain, String accessKeyId, CharSequence invocationId) {
        return input.truncate(0)
                .writeByte(domain)
                .writeBytes(accessKeyId.getBytes(UTF_8))
                .writeBytes(invocationId.toString().getBytes(UTF_8));
    }
}
