package wulan.script.library;

import java.time.ZonedDateTime;
import java.util.concurrent.TimeUnit;
import wulan.runtime.Units;

/** The functions that a scoring script calls without a class name. */
public final class ScoreFunctions {
  private record Meters(double value) {}

  private record Millis(long value) {}

  private record EpochMillis(long value) {}

  private ScoreFunctions() {}

  public static double saturation(double value, double pivot) {
    return value / (pivot + value);
  }

  public static double sigmoid(double value, double pivot, double exponent) {
    double power = Math.pow(value, exponent);
    return power / (Math.pow(pivot, exponent) + power);
  }

  public static double randomScore(Execution execution, int seed) {
    return randomScore(execution, seed, "_id");
  }

  public static double randomScore(Execution execution, int seed, String fieldName) {
    return execution.getDocument().computeRandomScore(seed, fieldName);
  }

  public static double decayNumericLinear(
      double origin, double scale, double offset, double decay, double value) {
    return computeLinear(decay, scaleDistance(Math.abs(value - origin), scale, offset));
  }

  public static double decayNumericExp(
      double origin, double scale, double offset, double decay, double value) {
    return computeExp(decay, scaleDistance(Math.abs(value - origin), scale, offset));
  }

  public static double decayNumericGauss(
      double origin, double scale, double offset, double decay, double value) {
    return computeGauss(decay, scaleDistance(Math.abs(value - origin), scale, offset));
  }

  public static double decayGeoLinear(
      Execution execution, String origin, String scale, String offset, double decay, Point value) {
    return computeLinear(decay, scaleDistance(execution, origin, scale, offset, value));
  }

  public static double decayGeoExp(
      Execution execution, String origin, String scale, String offset, double decay, Point value) {
    return computeExp(decay, scaleDistance(execution, origin, scale, offset, value));
  }

  public static double decayGeoGauss(
      Execution execution, String origin, String scale, String offset, double decay, Point value) {
    return computeGauss(decay, scaleDistance(execution, origin, scale, offset, value));
  }

  public static double decayDateLinear(
      Execution execution,
      String origin,
      String scale,
      String offset,
      double decay,
      ZonedDateTime value) {
    return computeLinear(decay, scaleDistance(execution, origin, scale, offset, value));
  }

  public static double decayDateExp(
      Execution execution,
      String origin,
      String scale,
      String offset,
      double decay,
      ZonedDateTime value) {
    return computeExp(decay, scaleDistance(execution, origin, scale, offset, value));
  }

  public static double decayDateGauss(
      Execution execution,
      String origin,
      String scale,
      String offset,
      double decay,
      ZonedDateTime value) {
    return computeGauss(decay, scaleDistance(execution, origin, scale, offset, value));
  }

  private static double computeLinear(double decay, double distance) {
    return Math.max(0, 1 - distance * (1 - decay));
  }

  private static double computeExp(double decay, double distance) {
    return Math.exp(Math.log(decay) * distance);
  }

  private static double computeGauss(double decay, double distance) {
    return computeExp(decay, distance * distance);
  }

  /** Returns the part of {@code distance} beyond {@code offset}, in units of {@code scale}. */
  private static double scaleDistance(double distance, double scale, double offset) {
    return Math.max(0, distance - offset) / scale;
  }

  private static double scaleDistance(
      Execution execution, String origin, String scale, String offset, Point value) {
    DocumentFields doc = execution.getDocument();
    return scaleDistance(
        doc.computeArcDistance(execution.parseOnce(Point.class, origin, doc::parsePoint), value),
        parseMeters(execution, scale),
        parseMeters(execution, offset));
  }

  private static double parseMeters(Execution execution, String distance) {
    DocumentFields doc = execution.getDocument();
    return execution
        .parseOnce(Meters.class, distance, text -> new Meters(doc.parseMeters(text)))
        .value();
  }

  private static double scaleDistance(
      Execution execution, String origin, String scale, String offset, ZonedDateTime value) {
    DocumentFields doc = execution.getDocument();
    long originMillis =
        execution
            .parseOnce(EpochMillis.class, origin, text -> new EpochMillis(doc.parseDate(text)))
            .value();
    return scaleDistance(
        Math.abs((double) DateMethods.getMillis(value) - (double) originMillis),
        parseMillis(execution, scale),
        parseMillis(execution, offset));
  }

  private static double parseMillis(Execution execution, String duration) {
    return (double)
        execution
            .parseOnce(
                Millis.class,
                duration,
                text ->
                    new Millis(TimeUnit.NANOSECONDS.toMillis(Units.parseNanos("duration", text))))
            .value();
  }
}
