package wulan.rest.document;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import wulan.coordinator.document.ScrollWriter;
import wulan.runtime.Callback;
import wulan.runtime.Failure;

/** One reindex or write by query, whose slices run concurrently. Data loop only. */
final class SlicedJob {
  private final JobReport.Format format;
  private final List<ScrollWriter> writers = new ArrayList<>();
  private final Map<Integer, ScrollWriter.Summary> finalSummaries = new HashMap<>();
  private final List<Failure> startFailures = new ArrayList<>();
  private Runnable completionListener = () -> {};
  private boolean cancelled;

  SlicedJob(ScrollJobs services, List<ScrollWriter.Job> slices, JobReport.Format format) {
    this.format = format;
    for (ScrollWriter.Job slice : slices) {
      int index = writers.size();
      writers.add(
          new ScrollWriter(
              services.scheduler(),
              services.searchCoordinator(),
              services.documentCoordinator(),
              slice,
              Callback.createCallback(
                  summary -> completeSlice(index, summary),
                  failure -> {
                    startFailures.add(failure.getFailure());
                    completeSlice(index, writers.get(index).createSummary(failure.getFailure()));
                  })));
    }
  }

  void startJob(Runnable onCompletion) {
    completionListener = onCompletion;
    writers.forEach(ScrollWriter::startScroll);
  }

  void cancelJob() {
    cancelled = true;
    writers.forEach(ScrollWriter::cancelJob);
  }

  /** Returns the progress so far, or the outcome. */
  JobReport createReport() {
    return new JobReport(
        IntStream.range(0, writers.size())
            .mapToObj(i -> finalSummaries.getOrDefault(i, writers.get(i).createSummary(null)))
            .toList(),
        startFailures.size() == writers.size() ? startFailures.getFirst() : null,
        cancelled,
        format);
  }

  private void completeSlice(int index, ScrollWriter.Summary summary) {
    finalSummaries.put(index, summary);
    if (finalSummaries.size() == writers.size()) {
      completionListener.run();
    }
  }
}
