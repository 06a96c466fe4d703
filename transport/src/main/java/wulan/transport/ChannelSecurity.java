package wulan.transport;

import io.netty.channel.ChannelPipeline;

/** Adds TLS, if any, to a node-to-node connection before its first message. */
@FunctionalInterface
public interface ChannelSecurity {
  ChannelSecurity PLAINTEXT = (_, _) -> {};

  void addHandlers(ChannelPipeline pipeline, boolean outbound);
}
