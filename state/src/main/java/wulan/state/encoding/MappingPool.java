package wulan.state.encoding;

import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import wulan.state.mapping.Mapping;

/** The distinct mappings of a cluster state, so that equal ones share an instance. Immutable. */
public record MappingPool(PMap<Mapping, Entry> entries) {
  public static final MappingPool EMPTY = new MappingPool(HashTreePMap.empty());

  /** The shared instance and the number of indices that use it. */
  public record Entry(Mapping mapping, int referenceCount) {}

  public Mapping getSharedInstance(Mapping mapping) {
    Entry entry = entries.get(mapping);
    return entry == null ? mapping : entry.mapping();
  }

  public MappingPool addReference(Mapping sharedMapping) {
    return changeReferenceCount(sharedMapping, 1);
  }

  public MappingPool removeReference(Mapping sharedMapping) {
    return changeReferenceCount(sharedMapping, -1);
  }

  private MappingPool changeReferenceCount(Mapping mapping, int difference) {
    Entry entry = entries.get(mapping);
    int referenceCount = difference + (entry == null ? 0 : entry.referenceCount());
    return new MappingPool(
        referenceCount == 0
            ? entries.minus(mapping)
            : entries.plus(mapping, new Entry(mapping, referenceCount)));
  }
}
