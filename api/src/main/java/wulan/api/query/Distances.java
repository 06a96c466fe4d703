package wulan.api.query;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wulan.runtime.WulanException;

/** Parses distances such as {@code 5km}. An invalid value is a 400. */
public final class Distances {
  private static final Pattern DISTANCE =
      Pattern.compile("\\s*([-+.\\d]+(?:[eE][-+]?\\d+)?)\\s*([a-zA-Z]*)");

  private Distances() {}

  /** Returns the meters of a number with an optional unit. */
  public static double parseMeters(String text, String defaultUnit) {
    Matcher matcher = DISTANCE.matcher(text);
    try {
      if (matcher.matches()) {
        return Double.parseDouble(matcher.group(1))
            * getMetersPerUnit(matcher.group(2).isEmpty() ? defaultUnit : matcher.group(2));
      }
    } catch (NumberFormatException _) {
      // Reported below.
    }
    throw WulanException.createIllegalArgument(
        "failed to parse [" + text + "] as a distance such as 5km");
  }

  public static double getMetersPerUnit(String unit) {
    return switch (unit) {
      case "mm", "millimeters" -> 0.001;
      case "cm", "centimeters" -> 0.01;
      case "m", "meters" -> 1;
      case "km", "kilometers" -> 1000;
      case "in", "inch" -> 0.0254;
      case "ft", "feet" -> 0.3048;
      case "yd", "yards" -> 0.9144;
      case "mi", "miles" -> 1609.344;
      case "NM", "nmi", "nauticalmiles" -> 1852;
      default ->
          throw WulanException.createIllegalArgument("No distance unit match [" + unit + "]");
    };
  }
}
