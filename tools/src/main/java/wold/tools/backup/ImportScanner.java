package wold.tools.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import wold.tools.cluster.CommandException;
import wold.tools.location.Location;

/** Reads the objects of an import once, for the item counts and checksums that a restore expects from a manifest. */
public final class ImportScanner {
    /** That of DynamoDB. */
    private static final int MAX_OBJECT_COUNT = 50_000;

    private static final int CONCURRENCY = 8;

    /** {@code byteCount} is the size of the items' JSON. */
    public record Result(TableExport export, long byteCount) {}

    private ImportScanner() {}

    /** Selects every object whose key starts with {@code prefix}. */
    public static Result scanObjects(Location bucket, String prefix, TableExport.Layout layout, TableSchema schema) {
        int nameIndex = prefix.lastIndexOf('/') + 1;
        Location directory = nameIndex == 0 ? bucket : bucket.resolve(prefix.substring(0, nameIndex - 1));
        List<Location> objects = nameIndex == prefix.length()
                ? directory.listFiles()
                : directory.listNames().stream()
                        .filter(name -> name.startsWith(prefix.substring(nameIndex)))
                        .map(directory::resolve)
                        .flatMap(child -> Stream.concat(
                                child.listFiles().stream(), Stream.of(child).filter(Location::isFile)))
                        .distinct()
                        .toList();
        if (objects.isEmpty() || objects.size() > MAX_OBJECT_COUNT) {
            throw new CommandException("%s has %d objects with the prefix \"%s\", expected 1 to %d"
                    .formatted(bucket, objects.size(), prefix, MAX_OBJECT_COUNT));
        }
        var byteCount = new LongAdder();
        int keyOffset = bucket.resolve("x").toString().length() - 1;
        List<DataFile> files = objects.stream()
                .gather(Gatherers.mapConcurrent(
                        CONCURRENCY,
                        object -> scanObject(object, object.toString().substring(keyOffset), layout, byteCount)))
                .toList();
        return new Result(new TableExport(schema, bucket, files, 0, null, null, layout), byteCount.sum());
    }

    private static DataFile scanObject(Location object, String key, TableExport.Layout layout, LongAdder byteCount) {
        MessageDigest md5 = DataFile.createMd5();
        long itemCount = 0;
        try (var reader = layout.createReader(object, new DigestInputStream(object.openInput(), md5))) {
            for (var batch = reader.readBatch(); !batch.items().isEmpty(); batch = reader.readBatch()) {
                itemCount += batch.items().size();
                byteCount.add(batch.byteCount());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + object, exception);
        }
        return DataFile.createFrom(itemCount, md5.digest(), key);
    }
}
