package wold.node.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import wold.node.StartupException;
import wold.routing.Member;
import wold.transport.netty.HostAndPort;

/** The founders, one on each line. The TOML parser takes seconds for thousands of them. */
public final class FoundersFile {
    private static final String HEADER = "# Wold founders, format 1: ID NAME SITE PEER_ADDRESS ENDPOINT [gateway_only]";
    private static final String GATEWAY_ONLY = "gateway_only";
    private static final int REQUIRED_FIELD_COUNT = 5;

    private FoundersFile() {}

    public static String formatText(List<Member> founders) {
        return founders.stream()
                .map(member -> "%d %s %s %s %s%s\n"
                        .formatted(
                                member.id(),
                                member.name(),
                                member.site(),
                                member.peerAddress(),
                                member.endpoint(),
                                member.gatewayOnly() ? " " + GATEWAY_ONLY : ""))
                .collect(Collectors.joining("", HEADER + "\n", ""));
    }

    /** Throws {@link StartupException} if the file is wrong. */
    static List<Member> readFile(Path file) {
        List<String> lines = ConfigTable.readText(file)
                .lines()
                .map(line -> line.replaceAll("\\h+", " ").strip())
                .toList();
        if (lines.isEmpty() || !lines.getFirst().equals(HEADER)) {
            throw new StartupException(file + ":1: expected \"" + HEADER + "\"");
        }
        List<Member> founders = new ArrayList<>();
        for (int index = 1; index < lines.size(); index++) {
            try {
                String line = lines.get(index);
                if (!line.isEmpty() && !line.startsWith("#")) {
                    founders.add(parseMember(line.split(" ", -1)));
                }
            } catch (IllegalArgumentException exception) {
                throw new StartupException(file + ":" + (index + 1) + ": " + exception.getMessage(), exception);
            }
        }
        return founders;
    }

    private static Member parseMember(String[] fields) {
        boolean gatewayOnly =
                fields.length == REQUIRED_FIELD_COUNT + 1 && fields[REQUIRED_FIELD_COUNT].equals(GATEWAY_ONLY);
        if (fields.length != REQUIRED_FIELD_COUNT && !gatewayOnly) {
            throw new IllegalArgumentException("expected the fields that line 1 names, got " + List.of(fields));
        }
        if (!fields[0].matches("[0-9]+")) {
            throw new IllegalArgumentException("ID is \"" + fields[0] + "\", expected a positive integer");
        }
        MemberConfig.parseEndpoint(fields[4]);
        return new Member(
                Integer.parseInt(fields[0]),
                fields[1],
                fields[2],
                HostAndPort.parse(fields[3]).toString(),
                fields[4],
                gatewayOnly);
    }
}
