package wold.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.raft.leadership.LoadReport;

class LoadReportTest {
    /** The codes are the ordinals of release 0.5.0: eligible, contended, overloaded, starved, full disk and blocked disk. */
    @ParameterizedTest
    @CsvSource({"0, 0", "9, 0", "10, 1", "100, 2", "2000, 3", "10000, 4", "40000, 5"})
    void usesOnlyTheCodesOfVersion5BeforeVersion6(int delayMillis, int expectedCode) {
        assertThat(new LoadReport(delayMillis, 40).encode(false)).isEqualTo(expectedCode);
        assertThat(LoadReport.decode(expectedCode).encode(false)).isEqualTo(expectedCode);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 100", "1, 0", "2000, 37", "40000, 0"})
    void survivesTheFlagsOfAnAcknowledgement(int delayMillis, int sparePercent) {
        var report = new LoadReport(delayMillis, sparePercent);
        int flags = report.encode(true) << RaftMessage.LOAD_REPORT_SHIFT;
        assertThat(flags).isPositive();
        assertThat(LoadReport.decode(flags >>> RaftMessage.LOAD_REPORT_SHIFT)).isEqualTo(report);
    }
}
