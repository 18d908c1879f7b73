package wold.gateway.api.stream;

import java.util.Locale;

/** Recognizes Flink's connector by the prefix that it gives to the User-Agent of the SDK for Java. A job can replace its text. */
final class FlinkDetection {
    private FlinkDetection() {}

    /** Returns true for every job, and for any other program with such a prefix. */
    static boolean mayBeFlink(String userAgent) {
        return userAgent.indexOf("aws-sdk-java/2") > 0;
    }

    static boolean isFlink(String userAgent) {
        return mayBeFlink(userAgent) && userAgent.toLowerCase(Locale.ROOT).contains("flink");
    }
}
