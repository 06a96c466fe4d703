package wulan.master.protocol;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import wulan.state.ClusterState;
import wulan.state.StateSnapshot;

/** The compressed, checksummed form of a whole cluster state. Thread-safe. */
public final class SnapshotCodec {
  private SnapshotCodec() {}

  public static byte[] encodeState(ClusterState state) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream stream = new GZIPOutputStream(bytes)) {
      stream.write(StateSnapshot.createSnapshot(state).toBytes());
    }
    return bytes.toByteArray();
  }

  public static ClusterState decodeState(byte[] bytes) throws IOException {
    try (InputStream stream = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
      return StateSnapshot.decodeSnapshot(stream.readAllBytes()).toState();
    }
  }
}
