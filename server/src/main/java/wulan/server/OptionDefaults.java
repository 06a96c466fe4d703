package wulan.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Supplies an option that is not on the command line: {@code --data-dir} comes from {@code
 * WULAN_DATA_DIR}, or else from the key {@code data-dir} of the {@code --config} file. A value that
 * is empty or names an unset variable is an error, and never selects the option's default.
 */
record OptionDefaults(Function<String, @Nullable String> environment)
    implements IDefaultValueProvider {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{([^}$]*?)(?::-([^}$]*))?}");

  /** Matches {@code $NAME}, {@code $(NAME)}, and an unclosed or nested {@link #VARIABLE}. */
  private static final Pattern UNSUPPORTED_REFERENCE = Pattern.compile("\\$[{(A-Za-z_].*");

  OptionDefaults() {
    this(System::getenv);
  }

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    String key = option.longestName().substring(2);
    String source = getVariableName(key);
    String text = environment.apply(source);
    String configPath = findConfigPath(option.command());
    if (text == null && configPath != null && !key.equals("config")) {
      source = configPath + ": '" + key + "'";
      text = readConfigFile(option.command(), configPath).get(key);
    }
    if (text == null) {
      return null;
    }
    String value = expandVariables(option.command(), source, text).strip();
    if (value.isEmpty()
        && (!key.equals("zone") || hasConfiguredZone(option.command(), configPath))) {
      throw new ParameterException(option.command().commandLine(), source + " is empty");
    }
    // picocli would expand the variables in the result again.
    return normalizeValue(option, value).replace("${", "$${");
  }

  /** A node needs no zone, but an empty variable must not discard the zone of the file. */
  private boolean hasConfiguredZone(CommandSpec command, @Nullable String configPath) {
    String text = configPath == null ? null : readConfigFile(command, configPath).get("zone");
    return text != null && !expandVariables(command, configPath + ": 'zone'", text).isBlank();
  }

  private static String getVariableName(String key) {
    return "WULAN_" + key.toUpperCase(Locale.ROOT).replace('-', '_');
  }

  /** Accepts YAML's other spellings of a boolean, and the shell's {@code ~} in a path. */
  private static String normalizeValue(OptionSpec option, String value) {
    if (option.type() == boolean.class) {
      return value.replaceFirst("(?i)^(yes|on)$", "true").replaceFirst("(?i)^(no|off)$", "false");
    }
    return option.type() == Path.class && value.startsWith("~/")
        ? System.getProperty("user.home") + value.substring(1)
        : value;
  }

  private String expandVariables(CommandSpec command, String source, String text) {
    Matcher unsupported = UNSUPPORTED_REFERENCE.matcher(VARIABLE.matcher(text).replaceAll(""));
    if (unsupported.find()) {
      throw new ParameterException(
          command.commandLine(),
          source
              + " has "
              + unsupported.group()
              + ", which is not a complete variable reference; write ${NAME} or ${NAME:-DEFAULT}, without nesting");
    }
    return VARIABLE
        .matcher(text)
        .replaceAll(
            reference -> {
              String value = environment.apply(reference.group(1));
              value = value == null || value.isEmpty() ? reference.group(2) : value;
              if (value == null) {
                throw new ParameterException(
                    command.commandLine(),
                    source
                        + " uses the environment variable "
                        + reference.group(1)
                        + ", which is unset or empty; set it, or give a default as ${NAME:-DEFAULT}");
              }
              return Matcher.quoteReplacement(value);
            });
  }

  private @Nullable String findConfigPath(CommandSpec command) {
    List<String> givenPaths = command.findOption("--config").originalStringValues();
    return givenPaths.isEmpty()
        ? environment.apply(getVariableName("config"))
        : givenPaths.getLast();
  }

  private static Map<String, String> readConfigFile(CommandSpec command, String path) {
    Map<String, String> values;
    try {
      values = ConfigFile.readValues(Path.of(path));
    } catch (IOException exception) {
      throw new ParameterException(
          command.commandLine(),
          "cannot read " + path + ": " + Wulan.describeFailure(exception),
          exception);
    }
    for (String key : values.keySet()) {
      if (key.equals("config")) {
        throw new ParameterException(
            command.commandLine(),
            path + ": 'config' cannot be set in the file; a node reads only one file");
      } else if (command.findOption("--" + key) == null) {
        throw new ParameterException(
            command.commandLine(),
            path
                + ": '"
                + key
                + "' is not an option; a key is an option's name without the leading dashes");
      }
    }
    return values;
  }
}
