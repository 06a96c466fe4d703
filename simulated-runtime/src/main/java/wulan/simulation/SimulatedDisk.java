package wulan.simulation;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;

/** An in-memory disk that tracks what has been synced, and injects faults. */
public final class SimulatedDisk {
  /** Thrown out of the disk operation during which the power fails. */
  public static final class PowerLoss extends Error {
    PowerLoss() {
      super("power lost", null, false, false);
    }
  }

  private static final Disk.Usage UNLIMITED_USAGE = new Disk.Usage(1L << 40, 1L << 39);

  private final Directory root = new Directory();
  private int operationsUntilPowerLoss = -1;
  private boolean full;
  private boolean copyOnWrite;
  private boolean nextSyncFails;
  private long capacityBytes = UNLIMITED_USAGE.totalBytes();

  public Disk getRoot() {
    return root;
  }

  /** Makes a subdirectory of the root report {@code usage}, as a file system of its own does. */
  public void setUsage(String directoryName, Disk.Usage usage) {
    root.openDirectory(directoryName).mountUsage = usage;
  }

  /** While the disk is full, a write that would grow a file fails. */
  public void setFull(boolean newFull) {
    full = newFull;
  }

  /** On a copy-on-write disk, an overwrite needs free space too. */
  public void setCopyOnWrite(boolean newCopyOnWrite) {
    copyOnWrite = newCopyOnWrite;
  }

  boolean isCopyOnWrite() {
    return copyOnWrite;
  }

  /** Limits the total size of the files. A write that would exceed {@code bytes} fails. */
  public void setCapacity(long bytes) {
    capacityBytes = bytes;
  }

  /** Returns the total size of the files. */
  public long getUsedBytes() {
    return root.sumFileBytes();
  }

  /** Fails the next file sync. Its blocks stay readable, but no later sync makes them durable. */
  public void failNextSync() {
    setNextSyncFails(true);
  }

  /** Arms or disarms {@link #failNextSync}. */
  public void setNextSyncFails(boolean fails) {
    nextSyncFails = fails;
  }

  /** Cuts the machine's power in the middle of a task, after this many more changes or syncs. */
  public void losePowerAfter(int operationCount) {
    operationsUntilPowerLoss = operationCount;
  }

  /** Inverts one byte of a simulated file, both in the page cache and on the medium. */
  public static void corruptByte(DiskFile file, long position) {
    ((SimulatedFile) file).flipByte(position);
  }

  /** Makes every read of a simulated file fail, or succeed again. */
  public static void setUnreadable(DiskFile file, boolean unreadable) {
    ((SimulatedFile) file).setUnreadable(unreadable);
  }

  /**
   * Fails each read and each partial write of the 4 KiB block with the index {@code block}, until
   * one write covers all of it.
   */
  public static void setUnreadableBlock(DiskFile file, long block) {
    ((SimulatedFile) file).setUnreadableBlock(block);
  }

  /** Returns a disk with the current content, all of it durable: a backup to restore later. */
  public SimulatedDisk copyDisk() {
    SimulatedDisk copy = new SimulatedDisk();
    root.copyTo(copy.root);
    return copy;
  }

  /** Drops, at random, what has not been synced. */
  public void losePower(RandomGenerator random) {
    operationsUntilPowerLoss = -1;
    root.losePower(random);
  }

  void countOperation() {
    if (operationsUntilPowerLoss >= 0 && operationsUntilPowerLoss-- == 0) {
      throw new PowerLoss();
    }
  }

  Disk.Usage computeUsage() {
    if (full) {
      return new Disk.Usage(capacityBytes, 0);
    }
    return capacityBytes == UNLIMITED_USAGE.totalBytes()
        ? UNLIMITED_USAGE
        : new Disk.Usage(capacityBytes, Math.max(0, capacityBytes - getUsedBytes()));
  }

  boolean takeSyncFailure() {
    boolean fails = nextSyncFails;
    nextSyncFails = false;
    return fails;
  }

  private final class Directory implements Disk {
    private final Map<String, Directory> subdirectories = new TreeMap<>();
    private Map<String, SimulatedFile> files = new TreeMap<>();
    private @Nullable Usage mountUsage;

    /**
     * The listing before each change since the last sync; power loss can bring back any of them.
     */
    private final List<Map<String, SimulatedFile>> earlierListings = new ArrayList<>();

    @Override
    public List<String> listFiles() {
      return List.copyOf(files.keySet());
    }

    @Override
    public DiskFile openFile(String name) {
      if (!files.containsKey(name)) {
        beginChange();
      }
      return files.computeIfAbsent(name, _ -> new SimulatedFile(SimulatedDisk.this, new byte[0]));
    }

    @Override
    public void renameFile(String name, String newName) throws IOException {
      if (!files.containsKey(name)) {
        throw new NoSuchFileException(name);
      }
      beginChange();
      files.put(newName, files.remove(name));
    }

    @Override
    public void linkFile(String name, String newName) throws IOException {
      if (!files.containsKey(name)) {
        throw new NoSuchFileException(name);
      }
      beginChange();
      files.put(newName, files.get(name));
    }

    @Override
    public boolean isSameFile(String name, String otherName) {
      return Objects.equals(files.get(name), files.get(otherName));
    }

    @Override
    public void deleteFile(String name) {
      beginChange();
      files.remove(name);
    }

    @Override
    public void syncDirectory() {
      countOperation();
      earlierListings.clear();
    }

    @Override
    public Directory openDirectory(String name) {
      return subdirectories.computeIfAbsent(name, _ -> new Directory());
    }

    @Override
    public Usage getUsage() {
      return mountUsage != null ? mountUsage : computeUsage();
    }

    private long sumFileBytes() {
      return files.values().stream().distinct().mapToLong(SimulatedFile::getSize).sum()
          + subdirectories.values().stream().mapToLong(Directory::sumFileBytes).sum();
    }

    private void beginChange() {
      countOperation();
      earlierListings.add(new TreeMap<>(files));
    }

    private void losePower(RandomGenerator random) {
      earlierListings.add(files);
      files = earlierListings.get(random.nextInt(earlierListings.size()));
      earlierListings.clear();
      files.values().forEach(file -> file.losePower(random));
      subdirectories.values().forEach(directory -> directory.losePower(random));
    }

    private void copyTo(Directory target) {
      files.forEach((name, file) -> target.addFile(name, file.copyContent()));
      subdirectories.forEach((name, directory) -> directory.copyTo(target.openDirectory(name)));
    }

    private void addFile(String name, byte[] content) {
      files.put(name, new SimulatedFile(SimulatedDisk.this, content));
    }
  }
}
