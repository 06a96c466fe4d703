package wulan.runtime.network;

/** A message that {@link Rpc} answers with a {@code R}. */
public interface Request<R extends Message> extends Message {}
