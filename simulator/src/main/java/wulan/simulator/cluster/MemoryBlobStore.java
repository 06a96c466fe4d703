package wulan.simulator.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.codec.FormatVersions;
import wulan.simulation.SimulatedMachine;
import wulan.simulator.check.Checks;
import wulan.snapshot.repository.BlobStore;
import wulan.snapshot.repository.Repository;
import wulan.state.backup.RepositoryDefinition;

/** The repository of a simulated cluster. A call can fail before or after it takes effect. */
public final class MemoryBlobStore implements BlobStore {
  private final RandomGenerator random;
  private NavigableMap<String, byte[]> blobs = new TreeMap<>();
  private Map<String, Register> registers = new TreeMap<>();
  private final NavigableMap<String, byte[]> mountedBlobs = blobs;
  private final Map<String, Register> mountedRegisters = registers;
  private final Set<String> stalledNames = new TreeSet<>();
  private @Nullable String refusedNamePart;
  private double failureProbability;
  private boolean ignoresConditions;
  private boolean ignoresDeletions;
  private long nextTag;

  MemoryBlobStore(RandomGenerator random) {
    this.random = random;
  }

  /** Writes the root, as the registration of {@code definition} through the REST API does. */
  public void createRoot(RepositoryDefinition definition) {
    try {
      new Repository(definition, this, FormatVersions.getLatest()).createRoot();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Makes each deletion of a register succeed without an effect. */
  public void ignoreDeletions() {
    ignoresDeletions = true;
  }

  public void setFailureProbability(double probability) {
    failureProbability = probability;
  }

  /** Replaces the content by that of {@code other}, so that two simulations use one repository. */
  public void shareContent(MemoryBlobStore other) {
    blobs = other.blobs;
    registers = other.registers;
    nextTag += 1L << 32;
  }

  /** Makes every conditional write succeed, as on a server that lacks them. */
  public void ignoreConditions() {
    ignoresConditions = true;
  }

  /** Makes each later task on the repository {@code name} block for an hour. */
  public void stallRepository(String name) {
    stalledNames.add(name);
  }

  /** Opens the store for a task that runs on {@code machine}. All names share its content. */
  BlobStore openStore(RepositoryDefinition definition, SimulatedMachine machine) {
    if (stalledNames.contains(definition.name())) {
      machine.prolongCurrentTask(Nanos.ofSeconds(3600));
    }
    return this;
  }

  /** While {@code mounted} is false, calls reach an empty store, as at a bare mount point. */
  public void setMounted(boolean mounted) {
    blobs = mounted ? mountedBlobs : new TreeMap<>();
    registers = mounted ? mountedRegisters : new TreeMap<>();
  }

  /**
   * Makes each write of a blob or register whose name has {@code namePart} fail for lack of space.
   */
  public void refuseWrites(String namePart) {
    refusedNamePart = namePart;
  }

  public Set<String> listBlobNames() {
    return Collections.unmodifiableSet(blobs.keySet());
  }

  @Override
  public void writeBlob(String name, byte[] bytes, int length) throws IOException {
    injectFailure();
    checkSpace(name);
    byte[] previous = blobs.put(name, Arrays.copyOf(bytes, length));
    Checks.checkCondition(
        previous == null || length == 0, () -> "blob " + name + " was written twice");
    injectFailure();
  }

  @Override
  public byte[] readBlob(String name) throws IOException {
    injectFailure();
    byte[] bytes = blobs.get(name);
    if (bytes == null) {
      throw new NoSuchFileException(name);
    }
    return bytes.clone();
  }

  @Override
  public void readRange(String name, long offset, byte[] target, int length) throws IOException {
    System.arraycopy(readBlob(name), (int) offset, target, 0, length);
  }

  @Override
  public SortedMap<String, Long> listBlobs(String directory) throws IOException {
    injectFailure();
    SortedMap<String, Long> lengths = new TreeMap<>();
    blobs
        .subMap(directory + "/", directory + "/" + Character.MAX_VALUE)
        .forEach(
            (name, bytes) ->
                lengths.put(name.substring(directory.length() + 1), (long) bytes.length));
    return lengths;
  }

  @Override
  public void deleteBlobs(List<String> names) throws IOException {
    for (String name : names) {
      injectFailure();
      blobs.remove(name);
    }
  }

  @Override
  public @Nullable Register readRegister(String name) throws IOException {
    injectFailure();
    return registers.get(name);
  }

  @Override
  public boolean replaceRegister(String name, @Nullable String expectedTag, byte[] bytes)
      throws IOException {
    Register current = readRegister(name);
    checkSpace(name);
    if (!ignoresConditions
        && !Objects.equals(expectedTag, current == null ? null : current.tag())) {
      return false;
    }
    registers.put(name, new Register(bytes, Long.toString(nextTag++)));
    injectFailure();
    return !isFailureDue();
  }

  @Override
  public void deleteRegister(String name) throws IOException {
    checkSpace("deletion of " + name);
    if (!ignoresDeletions) {
      registers.remove(name);
    }
  }

  private void checkSpace(String name) throws IOException {
    if (refusedNamePart != null && name.contains(refusedNamePart)) {
      throw new IOException("No space left on device");
    }
  }

  private void injectFailure() throws IOException {
    if (isFailureDue()) {
      throw new IOException("injected failure of the repository");
    }
  }

  private boolean isFailureDue() {
    return failureProbability > 0 && random.nextDouble() < failureProbability;
  }
}
