package wulan.simulation;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import wulan.runtime.disk.DiskFile;

/** A file's cached content, with the durable content of each block that differs from it. */
final class SimulatedFile implements DiskFile {
  private static final int BLOCK_BYTES = 4096;

  private final SimulatedDisk disk;
  private final Map<Integer, byte[]> durableBlocks = new TreeMap<>();

  /** Blocks that a failed sync marked clean without writing them. */
  private final Set<Integer> abandonedBlocks = new HashSet<>();

  private byte[] content;
  private int size;
  private int durableSize;
  private boolean unreadable;
  private long unreadableBlock = -1;

  SimulatedFile(SimulatedDisk disk, byte[] content) {
    this.disk = disk;
    this.content = content;
    this.size = content.length;
    this.durableSize = size;
  }

  @Override
  public long getSize() {
    return size;
  }

  @Override
  public byte[] readBytes(long position, int length) throws IOException {
    if (unreadable
        || (unreadableBlock >= position / BLOCK_BYTES
            && unreadableBlock * BLOCK_BYTES < position + length)) {
      throw new IOException("Input/output error");
    }
    if (position + length > size) {
      throw new EOFException("cannot read " + length + " bytes at " + position + " of " + size);
    }
    return Arrays.copyOfRange(content, (int) position, (int) position + length);
  }

  @Override
  public void writeBytes(long position, ByteBuffer source) throws IOException {
    disk.countOperation();
    int end = Math.toIntExact(position + source.remaining());
    int requiredBytes = disk.isCopyOnWrite() ? source.remaining() : end - size;
    if (requiredBytes > 0 && requiredBytes > disk.computeUsage().freeBytes()) {
      throw new IOException("No space left on device");
    }
    long unreadableStart = unreadableBlock * BLOCK_BYTES;
    if (position < unreadableStart + BLOCK_BYTES && end > unreadableStart) {
      // The kernel reads a block before a partial write, and the disk remaps it at a whole one.
      if (position > unreadableStart || end < unreadableStart + BLOCK_BYTES) {
        throw new IOException("Input/output error");
      }
      unreadableBlock = -1;
    }
    markDirty((int) position, end);
    source.get(content, (int) position, source.remaining());
    size = Math.max(size, end);
  }

  @Override
  public void truncateFile(long newSize) {
    disk.countOperation();
    if (newSize < size) {
      markDirty((int) newSize, size);
      Arrays.fill(content, (int) newSize, size, (byte) 0);
      size = (int) newSize;
    }
  }

  @Override
  public void syncFile() throws IOException {
    disk.countOperation();
    if (disk.takeSyncFailure()) {
      abandonedBlocks.addAll(durableBlocks.keySet());
      throw new IOException("Input/output error");
    }
    durableBlocks.keySet().retainAll(abandonedBlocks);
    durableSize = size;
  }

  @Override
  public void close() {}

  void setUnreadable(boolean newUnreadable) {
    unreadable = newUnreadable;
  }

  void setUnreadableBlock(long block) {
    unreadableBlock = block;
  }

  void flipByte(long position) {
    content[(int) position] ^= (byte) 0xFF;
    byte[] durableBlock = durableBlocks.get((int) (position / BLOCK_BYTES));
    if (durableBlock != null) {
      durableBlock[(int) (position % BLOCK_BYTES)] ^= (byte) 0xFF;
    }
  }

  byte[] copyContent() {
    return Arrays.copyOf(content, size);
  }

  void losePower(RandomGenerator random) {
    durableBlocks.forEach(
        (block, bytes) -> {
          if (abandonedBlocks.contains(block) || random.nextBoolean()) {
            System.arraycopy(bytes, 0, content, block * BLOCK_BYTES, BLOCK_BYTES);
          }
        });
    durableBlocks.clear();
    abandonedBlocks.clear();
    size = random.nextBoolean() ? size : durableSize;
    durableSize = size;
    Arrays.fill(content, size, content.length, (byte) 0);
  }

  private void markDirty(int start, int end) {
    int endBlock = Math.ceilDiv(end, BLOCK_BYTES);
    if (endBlock * BLOCK_BYTES > content.length) {
      content = Arrays.copyOf(content, Math.max(endBlock * BLOCK_BYTES, 2 * content.length));
    }
    for (int block = start / BLOCK_BYTES; block < endBlock; block++) {
      abandonedBlocks.remove(block);
      durableBlocks.computeIfAbsent(
          block,
          index -> Arrays.copyOfRange(content, index * BLOCK_BYTES, (index + 1) * BLOCK_BYTES));
    }
  }
}
