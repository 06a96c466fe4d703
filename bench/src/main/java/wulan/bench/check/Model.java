package wulan.bench.check;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.ListingGenerator;
import wulan.bench.workload.Partition;

/** The acknowledged writes of one generator process to all indices. Thread-safe. */
public final class Model {
  private static final int FORMAT_VERSION = 1;

  private final ListingGenerator generator;
  private final Partition partition;
  private final List<IndexModel> indices;
  private final long originNanos = System.nanoTime();
  private volatile boolean immediatelyVisible;

  /** Creates the model of a dataset directly after the load phase. */
  public Model(Dataset dataset, Partition partition, Duration visibilityBound) {
    this.generator = new ListingGenerator(dataset);
    this.partition = partition;
    int boundMillis = Math.toIntExact(visibilityBound.toMillis());
    this.indices =
        IntStream.range(0, dataset.indexCount())
            .mapToObj(index -> new IndexModel(generator, partition, index, boundMillis))
            .toList();
  }

  /** Makes a search stale if it misses any write that was acknowledged before it started. */
  public void requireImmediateVisibility() {
    immediatelyVisible = true;
    indices.forEach(index -> index.setVisibilityBoundMillis(0));
  }

  public boolean isImmediatelyVisible() {
    return immediatelyVisible;
  }

  public Dataset getDataset() {
    return generator.getDataset();
  }

  public ListingGenerator getGenerator() {
    return generator;
  }

  public Partition getPartition() {
    return partition;
  }

  public IndexModel getIndex(int index) {
    return indices.get(index);
  }

  /** Converts a {@code System.nanoTime} value to the time scale of {@link IndexModel}. */
  public int convertToMillis(long nanos) {
    return (int) ((nanos - originNanos) / 1_000_000);
  }

  /** Writes the model for a later process. The gzip trailer is the file's checksum. */
  public void saveState(Path file) throws IOException {
    try (DataOutputStream output =
        new DataOutputStream(
            new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file))))) {
      output.writeUTF(formatHeader());
      for (IndexModel index : indices) {
        index.writeState(output);
      }
    }
  }

  /** Replaces the model with one that {@link #saveState} wrote for the same dataset. */
  public void restoreState(Path file) throws IOException {
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
      String header = input.readUTF();
      if (!header.equals(formatHeader())) {
        throw new IOException(
            "the header of "
                + file
                + " must be ["
                + formatHeader()
                + "], but was ["
                + header
                + "]");
      }
      for (IndexModel index : indices) {
        index.readState(input);
      }
      if (input.read() >= 0) {
        throw new IOException(file + " has data after the last index");
      }
    }
  }

  private String formatHeader() {
    return "format " + FORMAT_VERSION + " " + getDataset().describeContent() + " " + partition;
  }
}
