package wulan.server.admin;

import picocli.CommandLine.Command;

/** The {@code wulan admin} commands. */
@Command(
    name = "admin",
    description =
        "Certificates, API keys, stopping, draining, moving and forgetting a node, upgrades, and unsafe recovery.",
    subcommands = {
      CreateCertificatesCommand.class,
      CreateKeyCommand.class,
      DeleteKeyCommand.class,
      CheckStopCommand.class,
      DrainCommand.class,
      SnapshotsCommand.class,
      JobsCommand.class,
      ForgetCommand.class,
      ConfirmStoppedCommand.class,
      FinalizeUpgradeCommand.class,
      ForceMasterCommand.class,
      AcceptDataLossCommand.class
    })
public final class AdminCommand {}
