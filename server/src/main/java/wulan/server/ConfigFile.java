package wulan.server;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Reads the YAML file of {@code --config}. Each value is the text as it was typed: YAML's implicit
 * types would turn the zone {@code no} into {@code false}, and the name {@code 1.10} into 1.1.
 */
final class ConfigFile {
  private ConfigFile() {}

  /** Returns the values by key, with the elements of a list joined by commas. */
  static Map<String, String> readValues(Path path) throws IOException {
    List<Node> documents = new ArrayList<>();
    try (Reader reader = new UnicodeReader(Files.newInputStream(path))) {
      new Yaml().composeAll(reader).forEach(documents::add);
    } catch (YAMLException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
    documents.removeIf(document -> document.getTag().equals(Tag.NULL));
    if (documents.size() > 1) {
      throw new IOException("it has several YAML documents; remove the '---' between the options");
    } else if (documents.isEmpty() || !(documents.getFirst() instanceof MappingNode mapping)) {
      throw new IOException("it must consist of 'key: value' lines");
    } else {
      Map<String, String> values = new HashMap<>();
      for (NodeTuple entry : mapping.getValue()) {
        String key = readScalar("a key", entry.getKeyNode());
        if (values.put(key, readValue("'" + key + "'", entry.getValueNode())) != null) {
          throw new IOException("Duplicate field '" + key + "'");
        }
      }
      return values;
    }
  }

  private static String readValue(String subject, Node node) throws IOException {
    List<String> elements = new ArrayList<>();
    for (Node element :
        node instanceof SequenceNode sequence ? sequence.getValue() : List.of(node)) {
      elements.add(readScalar(subject, element));
    }
    return String.join(",", elements);
  }

  private static String readScalar(String subject, Node node) throws IOException {
    if (!(node instanceof ScalarNode scalar)) {
      throw new IOException(subject + " is not an option with a plain value");
    } else if (scalar.getTag().equals(Tag.NULL)) {
      throw new IOException(subject + " has no value");
    } else {
      return scalar.getValue();
    }
  }
}
