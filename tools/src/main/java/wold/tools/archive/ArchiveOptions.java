package wold.tools.archive;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import wold.gateway.api.stream.ArchiveRequests;

/** The options of {@code wold backup} that concern a continuous backup. */
public final class ArchiveOptions {
    private static final Pattern DURATION = Pattern.compile("([1-9][0-9]{0,8})([smhd])");

    @Option(
            names = "--continuous",
            description =
                    "Archive a base and all later changes, for `restore --to-time`. Runs until it is stopped, and resumes in the same directory.")
    public boolean isContinuous;

    @Option(
            names = "--stop-continuous",
            description = "Make the cluster stop recording changes for its continuous backup.")
    public boolean stopsRecording;

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "With --continuous: the period that stays restorable, such as 12h. Default: 35d.")
    public volatile Duration retention = Duration.ofDays(35);

    @Option(
            names = "--base-interval",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description = "With --continuous: the time between two bases. Default: 1d.")
    public Duration baseInterval = Duration.ofDays(1);

    @Option(
            names = "--site",
            paramLabel = "SITE",
            description = "With --continuous: the site to read the changes from. Default: the last.")
    public @Nullable String site;

    int getRetentionDays() {
        return (int) Math.max(1, retention.toDays());
    }

    public static final class DurationConverter implements CommandLine.ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            Matcher matcher = DURATION.matcher(text);
            if (matcher.matches()) {
                Duration duration = Duration.parse((matcher.group(2).equals("d") ? "P" : "PT") + text);
                if (duration.toDays() <= ArchiveRequests.MAX_RETENTION_DAYS) {
                    return duration;
                }
            }
            throw new CommandLine.TypeConversionException(
                    "expected a positive number with the unit s, m, h or d, of at most "
                            + ArchiveRequests.MAX_RETENTION_DAYS + "d, got \"" + text + "\"");
        }
    }
}
