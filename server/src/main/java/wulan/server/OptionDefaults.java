package wulan.server;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import wulan.runtime.Json;

/**
 * Supplies an option that is not on the command line: {@code --data-dir} comes from {@code
 * WULAN_DATA_DIR}, or else from the key {@code data-dir} of the {@code --config} file.
 */
final class OptionDefaults implements IDefaultValueProvider {
  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option)) {
      return null;
    }
    String key = option.longestName().substring(2);
    String fromEnvironment = readEnvironment(key);
    if (fromEnvironment != null
        || key.equals("config")
        || option.usageHelp()
        || option.versionHelp()) {
      return option.usageHelp() || option.versionHelp() ? null : fromEnvironment;
    }
    JsonNode value = readConfigFile(option.command()).path(key);
    if (value.isArray()) {
      return value.valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
    }
    return value.isMissingNode() ? null : value.asText();
  }

  private static @Nullable String readEnvironment(String key) {
    return System.getenv("WULAN_" + key.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  private static JsonNode readConfigFile(CommandSpec command) {
    List<String> givenPaths = command.findOption("--config").originalStringValues();
    String path = givenPaths.isEmpty() ? readEnvironment("config") : givenPaths.getLast();
    if (path == null) {
      return Json.createObject();
    }
    JsonNode config;
    try {
      config =
          new YAMLMapper()
              .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
              .readTree(Path.of(path).toFile());
    } catch (IOException exception) {
      throw new ParameterException(
          command.commandLine(), "cannot read " + path + ": " + exception.getMessage(), exception);
    }
    if (!config.isObject()) {
      throw new ParameterException(
          command.commandLine(), path + " must consist of 'key: value' lines");
    }
    config.forEachEntry(
        (key, value) -> {
          if (value.isNull()) {
            throw new ParameterException(
                command.commandLine(), path + ": '" + key + "' has no value");
          }
          if (command.findOption("--" + key) == null || value.isObject()) {
            throw new ParameterException(
                command.commandLine(),
                path
                    + ": '"
                    + key
                    + "' is not an option with a plain value; a key is an option's name without the leading dashes");
          }
        });
    return config;
  }
}
