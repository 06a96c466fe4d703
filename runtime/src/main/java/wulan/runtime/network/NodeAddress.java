package wulan.runtime.network;

/** A host and a TCP port. */
public record NodeAddress(String host, int port) implements Comparable<NodeAddress> {
  /** Parses {@code HOST:PORT}. */
  public static NodeAddress parseAddress(String text) {
    int colonIndex = text.lastIndexOf(':');
    String portText = text.substring(colonIndex + 1).strip();
    if (colonIndex < 1 || !portText.matches("\\d{1,5}") || Integer.parseInt(portText) > 65535) {
      throw new IllegalArgumentException(
          "address must be HOST:PORT with a port up to 65535, but was '" + text + "'");
    }
    return new NodeAddress(text.substring(0, colonIndex).strip(), Integer.parseInt(portText));
  }

  @Override
  public int compareTo(NodeAddress other) {
    int hostOrder = host.compareTo(other.host);
    return hostOrder != 0 ? hostOrder : Integer.compare(port, other.port);
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
