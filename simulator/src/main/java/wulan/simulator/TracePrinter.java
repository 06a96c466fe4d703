package wulan.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import java.io.PrintWriter;
import java.util.Locale;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;

/** Prints the log of one simulation with virtual times and node names. One instance at a time. */
final class TracePrinter extends AppenderBase<ILoggingEvent> implements AutoCloseable {
  private final ch.qos.logback.classic.Logger root =
      (ch.qos.logback.classic.Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
  private final Simulation simulation;
  private final PrintWriter output;

  TracePrinter(Simulation simulation, PrintWriter output, Level level, boolean includeMessages) {
    this.simulation = simulation;
    this.output = output;
    if (includeMessages) {
      simulation
          .getNetwork()
          .addFilter(
              (_, destination, message) -> {
                printLine("sends to " + destination.host() + ": " + message);
                return true;
              });
    }
    setContext(root.getLoggerContext());
    start();
    root.addAppender(this);
    root.setLevel(level);
  }

  @Override
  public void close() {
    root.setLevel(Level.OFF);
    root.detachAppender(this);
  }

  @Override
  protected void append(ILoggingEvent event) {
    printLine(
        event.getFormattedMessage()
            + (event.getThrowableProxy() == null
                ? ""
                : "\n" + ThrowableProxyUtil.asString(event.getThrowableProxy())));
  }

  private void printLine(String text) {
    SimulatedMachine machine = simulation.getActiveMachine();
    output.printf(
        Locale.ROOT,
        "%10.6f %-9s %s%n",
        simulation.getNanos() / 1e9,
        machine == null ? "-" : machine.getAddress().host(),
        text);
  }
}
