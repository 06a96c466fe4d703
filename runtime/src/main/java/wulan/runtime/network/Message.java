package wulan.runtime.network;

/**
 * An immutable record that is sent between nodes. Its wire type is a hash of its class name, and a
 * node decodes only types that it has registered (see {@code MessageTypes}).
 */
public interface Message {}
