package wulan.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import wulan.bench.report.TextReport;

/** The options that select the forms of a report. */
final class OutputOptions {
  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Writes all results, with histograms and the time series.")
  @Nullable Path jsonFile;

  @Option(names = "--time-series", description = "Prints latency and failures for each second.")
  boolean printsTimeSeries;

  void writeReport(JsonNode result, PrintWriter output) throws IOException {
    TextReport.printReport(result, printsTimeSeries, output);
    if (jsonFile != null) {
      Files.writeString(jsonFile, result.toPrettyString() + "\n");
    }
  }
}
