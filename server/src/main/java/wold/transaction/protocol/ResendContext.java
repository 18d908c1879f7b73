package wold.transaction.protocol;

import java.util.List;
import wold.item.RestorePoint;
import wold.ledger.RecordOrigin;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;

/**
 * What decides whether a ledger record of a request's token still answers that request.
 *
 * @param signedSeconds the date of the signature, by the client's clock
 * @param delayMillis by how much the request's time in the network exceeded the transfer timeout, as far as its connection shows
 * @param restorePoints one for each written item; it may be empty if none of their tables was restored
 */
public record ResendContext(long signedSeconds, long delayMillis, List<RestorePoint> restorePoints) {
    public static final ResendContext UNSIGNED = new ResendContext(RecordOrigin.UNSIGNED, 0, List.of());

    public ResendContext withRestorePoints(List<RestorePoint> newRestorePoints) {
        for (RestorePoint restorePoint : newRestorePoints) {
            if (restorePoint.isPresent()) {
                return new ResendContext(signedSeconds, delayMillis, List.copyOf(newRestorePoints));
            }
        }
        return this;
    }

    /** Returns the origin for the request's own record. {@code epoch} is its {@link RecordOrigin#getEpoch}. */
    public RecordOrigin createOrigin(int epoch) {
        int restoreNumber = 0;
        for (RestorePoint restorePoint : restorePoints) {
            restoreNumber = Math.max(restoreNumber, restorePoint.sequenceNumber());
        }
        return RecordOrigin.createOrigin(signedSeconds, restoreNumber).withEpoch(epoch);
    }

    /** Returns how many writes of the record with {@code origin} their restored tables lack. */
    public long countRevertedWrites(RecordOrigin origin) {
        return restorePoints.stream().filter(origin::isRevertedBy).count();
    }

    void writeTo(ByteWriter writer) {
        writer.writeLong(signedSeconds).writeVarint(delayMillis);
        FieldCodec.writeList(writer, restorePoints, (target, restorePoint) -> restorePoint.writeTo(target));
    }

    static ResendContext readFrom(ByteReader reader) {
        return new ResendContext(
                reader.readLong(), reader.readVarlong(), FieldCodec.readList(reader, RestorePoint::readFrom));
    }
}
