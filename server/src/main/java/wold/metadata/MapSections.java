package wold.metadata;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.Digest;

/**
 * An encoded map as separately compressed sections, so that gossip can omit those that the receiver has. Gzip supplies the
 * compression and the checksum.
 *
 * @param sections an omitted one is empty
 * @param hashes of the sections, the omitted ones included
 */
public record MapSections(List<byte[]> sections, List<Long> hashes) {
    /** Format 1 is a single gzip stream, which starts with this byte. Later formats start with the section count. */
    private static final byte GZIP_FIRST_BYTE = (byte) GZIPInputStream.GZIP_MAGIC;

    static byte[] compressSections(List<ByteWriter> contents) {
        return joinSections(contents.stream().map(MapSections::compressSection).toList());
    }

    /** Returns the concatenated contents of the sections. */
    static byte[] decompressSections(byte[] encoded) {

        var contents = new ByteArrayOutputStream();
        for (byte[] section : listSections(encoded)) {
            try (var input = new GZIPInputStream(new ByteArrayInputStream(section))) {
                input.transferTo(contents);
            } catch (IOException e) {
                throw new DecodingException("cannot decompress the cluster map: " + e);
            }
        }
        return contents.toByteArray();
    }

    /** A map of format 1 becomes one section. */
    public static MapSections splitMap(byte[] encoded) {
        List<byte[]> sections = listSections(encoded);
        return new MapSections(
                sections,
                sections.stream()
                        .map(section ->
                                Digest.compute(section, 0, section.length).high())
                        .toList());
    }

    public static MapSections readFrom(ByteReader reader) {
        var result = new MapSections(
                ClusterMapCodec.readList(reader, ByteReader::readBytes),
                ClusterMapCodec.readList(reader, ByteReader::readLong));
        if (result.sections.size() != result.hashes.size()) {
            throw new DecodingException(
                    "map has sectionCount=" + result.sections.size() + ", hashCount=" + result.hashes.size());
        }
        return result;
    }

    public void writeTo(ByteWriter writer) {
        ClusterMapCodec.writeList(writer, sections, ByteWriter::writeBytes);
        ClusterMapCodec.writeList(writer, hashes, ByteWriter::writeLong);
    }

    public MapSections omitSections(List<Long> knownHashes) {
        return new MapSections(
                IntStream.range(0, sections.size())
                        .mapToObj(index -> knownHashes.contains(hashes.get(index)) ? new byte[0] : sections.get(index))
                        .toList(),
                hashes);
    }

    /** Returns the encoded map, or null if {@code known} lacks an omitted section. */
    public byte @Nullable [] assembleMap(MapSections known) {
        List<byte[]> complete = IntStream.range(0, sections.size())
                .mapToObj(index -> {
                    int knownIndex = known.hashes.indexOf(hashes.get(index));
                    return knownIndex < 0 ? sections.get(index) : known.sections.get(knownIndex);
                })
                .toList();
        return complete.stream().anyMatch(section -> section.length == 0) ? null : joinSections(complete);
    }

    private static List<byte[]> listSections(byte[] encoded) {
        return encoded.length > 0 && encoded[0] == GZIP_FIRST_BYTE
                ? List.of(encoded)
                : ClusterMapCodec.readList(new ByteReader(encoded), ByteReader::readBytes);
    }

    private static byte[] joinSections(List<byte[]> sections) {
        var writer = new ByteWriter(4096);
        ClusterMapCodec.writeList(writer, sections, ByteWriter::writeBytes);
        return writer.toByteArray();
    }

    private static byte[] compressSection(ByteWriter content) {
        var compressed = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressed)) {
            output.write(content.getArray(), 0, content.getLength());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return compressed.toByteArray();
    }
}
