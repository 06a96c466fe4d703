package wulan.faults.history;

/** A document ID. One search returns all documents of a group. */
public record Key(int group, int index) {
  public static Key parseKey(String id) {
    String[] parts = id.split("-");
    return new Key(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
  }

  @Override
  public String toString() {
    return group + "-" + index;
  }
}
