package wulan.dsl.aggregation;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.text.DecimalFormat;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.DecimalFormats;
import wulan.api.aggregation.ValueFormat;
import wulan.runtime.OptionLimits;
import wulan.state.mapping.DateFormat;
import wulan.state.mapping.DateMath;

/** Prints the keys and values of one aggregation result. Not thread-safe. */
public final class ValuePrinter {
  private final ValueFormat format;
  private @Nullable DecimalFormat decimalFormat;
  private @Nullable DateFormat dateFormat;

  public ValuePrinter(ValueFormat format) {
    this.format = format;
  }

  /** Returns whether the response has a string form of each number besides the number. */
  public boolean hasStringForm() {
    return format.pattern() != null || format.kind() == ValueFormat.Kind.BOOLEAN;
  }

  public String printNumber(Number value) {
    String pattern = format.pattern();
    if (format.kind() == ValueFormat.Kind.BOOLEAN) {
      return Boolean.toString(value.doubleValue() != 0);
    } else if (pattern == null) {
      return value.toString();
    } else if (format.kind() == ValueFormat.Kind.DATE) {
      ZoneId zone =
          format.timeZone() == null ? ZoneOffset.UTC : DateMath.parseZone(format.timeZone());
      if (dateFormat == null) {
        // The pattern is a mapping's, or the request's parser has checked its length.
        dateFormat =
            OptionLimits.parseAccepted(() -> DateFormat.compilePattern(pattern, format.locale()));
      }
      return dateFormat.formatMillis(value.longValue(), zone);
    }
    if (decimalFormat == null) {
      decimalFormat = DecimalFormats.compilePattern(pattern);
    }
    return decimalFormat.format(value);
  }

  String printKey(Object key) {
    return key instanceof Number number ? printNumber(number) : printString((String) key);
  }

  public String printString(String key) {
    return format.kind() == ValueFormat.Kind.IP
        ? NetUtil.toAddressString(toAddress(HexFormat.of().parseHex(key)))
        : key;
  }

  private static InetAddress toAddress(byte[] bytes) {
    try {
      return InetAddress.getByAddress(bytes);
    } catch (UnknownHostException exception) {
      throw new IllegalStateException("an IP key has " + bytes.length + " bytes", exception);
    }
  }
}
