package wulan.state.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import wulan.runtime.WulanException;
import wulan.runtime.codec.TypeId;

/** The parameters of a {@code knn_vector} field that decide its stored values and its scores. */
public record VectorFormat(int dimension, Space space, Encoding encoding) {
  public static final int MAX_DIMENSION = 16_000;

  /** A {@code space_type}. The lower-case name is the one that a mapping uses. */
  public enum Space {
    @TypeId(0)
    L2,
    @TypeId(1)
    COSINESIMIL,
    @TypeId(2)
    INNERPRODUCT
  }

  /** How a segment stores each component. */
  public enum Encoding {
    @TypeId(0)
    FLOAT,
    /** An integer from -128 to 127. Any other value is refused. */
    @TypeId(1)
    BYTE,
    /** The nearest multiple of a 127th of the vector's largest absolute value. */
    @TypeId(2)
    SCALED_BYTE
  }

  /** The values of {@code compression_level} that select {@link Encoding#SCALED_BYTE}. */
  private static final List<String> BYTE_COMPRESSION_LEVELS = List.of("4x", "8x", "16x", "32x");

  /** Returns the format of a {@code knn_vector} field. Missing or conflicting values are a 400. */
  public static VectorFormat parseMapping(FieldMapping field) {
    int dimension = field.getInt("dimension", 0);
    if (dimension < 1 || dimension > MAX_DIMENSION) {
      throw createError(field, "needs a [dimension] from 1 to " + MAX_DIMENSION);
    }
    JsonNode method = field.findParameter("method");
    String methodSpace = method == null ? null : method.path("space_type").textValue();
    String fieldSpace = field.findString("space_type");
    if (fieldSpace != null && methodSpace != null && !fieldSpace.equals(methodSpace)) {
      throw createError(
          field,
          "has the [space_type] [%s], but its [method] has [%s]"
              .formatted(fieldSpace, methodSpace));
    }
    String space = fieldSpace != null ? fieldSpace : methodSpace != null ? methodSpace : "l2";
    String compressionLevel = field.findString("compression_level");
    Encoding encoding = Encoding.FLOAT;
    if ("byte".equals(field.findString("data_type"))) {
      encoding = Encoding.BYTE;
    } else if (compressionLevel != null && BYTE_COMPRESSION_LEVELS.contains(compressionLevel)) {
      encoding = Encoding.SCALED_BYTE;
    }
    return new VectorFormat(dimension, Space.valueOf(space.toUpperCase(Locale.ROOT)), encoding);
  }

  /** Checks the object {@code method}, in which every key except {@code space_type} is a hint. */
  static JsonNode parseMethod(JsonNode value) {
    JsonNode method = MappingParameter.parseObject(value);
    for (Map.Entry<String, JsonNode> entry : method.properties()) {
      MappingParameter.Parser parser =
          switch (entry.getKey()) {
            case "name" -> MappingParameter.parseChoice("", "hnsw", "ivf", "flat");
            case "engine" -> MappingParameter.parseChoice("", "lucene", "faiss", "nmslib");
            case "space_type" -> VectorFormat::parseSpace;
            case "parameters" -> MappingParameter::parseObject;
            default ->
                throw WulanException.createIllegalArgument(
                    "unknown parameter [" + entry.getKey() + "]");
          };
      parser.parseValue(entry.getValue());
    }
    return method;
  }

  static JsonNode parseSpace(JsonNode value) {
    MappingParameter.parseChoice("", "l2", "cosinesimil", "innerproduct").parseValue(value);
    return value;
  }

  private static WulanException createError(FieldMapping field, String problem) {
    return MappingErrors.createParsingError(
        "Field [" + field.path() + "] of type [knn_vector] " + problem);
  }
}
