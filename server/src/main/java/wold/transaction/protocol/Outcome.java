package wold.transaction.protocol;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/** How an attempt or a plain write ended, as the ledger stores it. */
public sealed interface Outcome {
    /** The result that every resend of the token receives. */
    record Final(Result result) implements Outcome {
        public static final Final COMMITTED = new Final(new Result.Committed());
    }

    /** The attempt applied nothing and no client was told: a resend of the token starts a new attempt. */
    record Abandoned(Position attempt) implements Outcome {}

    default boolean isCommitted() {
        return this instanceof Final(Result.Committed _) || this instanceof Final(Result.Written _);
    }

    /** A commit without units, which nearly every entry holds, takes no bytes. */
    default byte[] encode() {
        if (this instanceof Final(Result.Committed committed)
                && committed.writeUnits().isEmpty()) {
            return new byte[0];
        }
        ByteWriter writer = new ByteWriter(32);
        switch (this) {
            case Final(Result result) -> ResultCodec.writeResult(writer.writeBoolean(true), result);
            case Abandoned(Position attempt) -> FieldCodec.writePosition(writer.writeBoolean(false), attempt);
        }
        return writer.toByteArray();
    }

    static Outcome decode(byte[] bytes) {
        if (bytes.length == 0) {
            return Final.COMMITTED;
        }
        ByteReader reader = new ByteReader(bytes);
        return reader.readBoolean()
                ? new Final(ResultCodec.readResult(reader))
                : new Abandoned(FieldCodec.readPosition(reader));
    }
}
