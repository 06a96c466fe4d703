package wulan.state;

/** Asks the master to set {@link NodeInfo#shuttingDown} for the sending process. */
public record MarkShuttingDownRequest() implements MasterRequest {}
