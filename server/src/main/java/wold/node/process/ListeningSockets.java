package wold.node.process;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/** The kernel's list of the listening TCP sockets of this network namespace. */
final class ListeningSockets {
    private static final String LISTEN_STATE = "0A";

    private ListeningSockets() {}

    /** Returns the number of distinct local addresses on which a socket listens at {@code port}. */
    static int countAddresses(int port) throws IOException {
        String portSuffix = ":%04X".formatted(port);
        Set<String> addresses = new HashSet<>();
        try (DirectoryStream<Path> tables = Files.newDirectoryStream(Path.of("/proc/net"), "{tcp,tcp6}")) {
            for (Path table : tables) {
                for (String line : Files.readAllLines(table)) {
                    // The columns are the row number, the local address, the remote address and the state.
                    String[] columns = line.strip().split(" +", 5);
                    if (columns[1].endsWith(portSuffix) && columns[3].equals(LISTEN_STATE)) {
                        addresses.add(columns[1]);
                    }
                }
            }
        }
        return addresses.size();
    }
}
