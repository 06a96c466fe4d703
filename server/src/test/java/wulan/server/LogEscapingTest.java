package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LogEscapingTest {
  @Test
  void startsNoLineWithAClientsText() {
    Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    var appender = (OutputStreamAppender<ILoggingEvent>) root.getAppender("console");
    String text = "a\nforged\u0085\u009b\u001b\u2028";

    String output =
        new String(
            appender
                .getEncoder()
                .encode(
                    new LoggingEvent(
                        "", root, Level.ERROR, text, new IllegalStateException(text), null)),
            UTF_8);

    assertThat(output)
        .containsOnlyOnce("IllegalStateException")
        .doesNotContain("\nforged", "\u0085", "\u009b", "\u001b", "\u2028")
        .endsWith("\n");
    assertThat(
            new String(
                appender
                    .getEncoder()
                    .encode(new LoggingEvent("", root, Level.INFO, "plain", null, null)),
                UTF_8))
        .endsWith("plain\n");
  }
}
