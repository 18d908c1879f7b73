package wold.transaction.protocol;

import java.util.List;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.RestorePoint;
import wold.ledger.RecordOrigin;

/**
 * What decides whether a ledger record of a request's token still answers that request.
 *
 * @param signedSeconds the date of the signature, by the client's clock
 * @param deletionCount the table deletions of the catalog that resolved the request's tables, or of a later one
 * @param restorePoints those of the restored tables that the request may have written
 */
public record ResendContext(long signedSeconds, int deletionCount, List<RestorePoint> restorePoints) {
    public static final ResendContext UNSIGNED = new ResendContext(RecordOrigin.UNSIGNED);

    public ResendContext(long signedSeconds) {
        this(signedSeconds, 0, List.of());
    }

    public ResendContext withRestorePoints(int newDeletionCount, List<RestorePoint> newRestorePoints) {
        List<RestorePoint> presentPoints = List.of();
        for (RestorePoint restorePoint : newRestorePoints) {
            if (restorePoint.mayRevertWrites()) {
                presentPoints = newRestorePoints.stream()
                        .filter(RestorePoint::mayRevertWrites)
                        .distinct()
                        .toList();
                break;
            }
        }
        return new ResendContext(signedSeconds, newDeletionCount, presentPoints);
    }

    /** Returns the origin for the request's own record. {@code epoch} is its {@link RecordOrigin#getEpoch}. */
    public RecordOrigin createOrigin(int epoch) {
        return RecordOrigin.createOrigin(signedSeconds, deletionCount).withEpoch(epoch);
    }

    /** Returns whether a restored table may lack a write of the record with {@code origin}. */
    public boolean mayBeReverted(RecordOrigin origin) {
        return !restorePoints.isEmpty()
                && restorePoints.stream().anyMatch(restorePoint -> origin.mayBeRevertedBy(restorePoint, deletionCount));
    }

    void writeTo(ByteWriter writer) {
        writer.writeLong(signedSeconds).writeVarint(deletionCount);
        FieldCodec.writeList(writer, restorePoints, (target, restorePoint) -> restorePoint.writeTo(target));
    }

    static ResendContext readFrom(ByteReader reader) {
        return new ResendContext(
                reader.readLong(), reader.readVarint(), FieldCodec.readList(reader, RestorePoint::readFrom));
    }
}
