package wulan.faults.history;

/** The {@code _version}, {@code _seq_no} and {@code _primary_term} of a write. */
public record Revision(long version, long seqNo, long primaryTerm) {}
