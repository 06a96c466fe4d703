package wulan.testrunner;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;

/**
 * The outcome of one test, or of a class whose set-up failed or was skipped.
 *
 * @param name {@code CLASS#method}, or {@code CLASS}
 * @param message the stack trace of a failure, or an empty string
 */
record TestResult(Status status, String name, long durationNanos, String message) {
  enum Status {
    PASSED,
    SKIPPED,
    FAILED
  }

  String formatLine() {
    return String.join(
        "\t", status.name(), name, Long.toString(durationNanos), URLEncoder.encode(message, UTF_8));
  }

  static TestResult parseLine(String line) {
    String[] fields = line.split("\t", -1);
    return new TestResult(
        Status.valueOf(fields[0]),
        fields[1],
        Long.parseLong(fields[2]),
        URLDecoder.decode(fields[3], UTF_8));
  }
}
