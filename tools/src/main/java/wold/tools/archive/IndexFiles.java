package wold.tools.archive;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import wold.tools.location.Location;

/** The lines of a period's index: the file {@code index}, which in a bucket continues in {@code index.OFFSET}. */
record IndexFiles(Location period) {
    private static final String NAME = "index";

    /** Creates the next line. */
    interface LineEncoder {
        byte[] encodeLine(String lastLine, long offset) throws IOException;
    }

    Location getFirstFile() {
        return period.resolve(NAME);
    }

    /** Passes each complete line without its line feed. */
    void visitLines(Consumer<byte[]> visitor) throws IOException {
        var line = new ByteArrayOutputStream();
        byte[] buffer = new byte[64 << 10];
        // A file that was listed before a later one is final.
        for (long offset : listOffsets()) {
            try (InputStream input = getFile(offset).openInput()) {
                for (int length; (length = input.read(buffer)) > 0; ) {
                    int start = 0;
                    for (int end = 0; end < length; end++) {
                        if (buffer[end] == '\n') {
                            line.write(buffer, start, end - start);
                            visitor.accept(line.toByteArray());
                            line.reset();
                            start = end + 1;
                        }
                    }
                    line.write(buffer, start, length - start);
                }
            }
        }
    }

    /** Replaces a partial last line, which a crash leaves. Of two writers that have seen the same last line, one fails. */
    void appendLine(LineEncoder encoder) throws IOException {
        long fileOffset = listOffsets().getLast();
        try (Location.Tail tail = getFile(fileOffset).openTail()) {
            long offset = fileOffset + tail.getLength();
            byte[] line = encoder.encodeLine(tail.getLastLine(), offset);
            if (tail.isFull()) {
                getFile(offset).writeNewFile(line);
            } else {
                tail.appendLine(line);
            }
        }
    }

    private List<Long> listOffsets() {
        return Stream.concat(
                        Stream.of(0L),
                        period.listNames().stream()
                                .filter(name -> name.matches(NAME + "\\.[1-9][0-9]{0,17}"))
                                .map(name -> Long.parseLong(name.substring(NAME.length() + 1))))
                .sorted()
                .toList();
    }

    private Location getFile(long offset) {
        return offset == 0 ? getFirstFile() : period.resolve(NAME + "." + offset);
    }
}
