package wulan.engine.store.file;

import java.io.IOException;

/** Reads unverified bytes of a file. */
public interface ByteSource {
  byte[] readBytes(long offset, int length) throws IOException;
}
