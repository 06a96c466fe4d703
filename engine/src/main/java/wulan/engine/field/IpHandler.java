package wulan.engine.field;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.InetAddressPoint;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.ValueFormat;
import wulan.api.query.Query.Range;
import wulan.engine.column.ColumnQuery;
import wulan.engine.document.SchemaField;
import wulan.engine.document.ValueParser;
import wulan.engine.query.QueryCompiler;
import wulan.engine.query.ValueQueries;
import wulan.runtime.WulanException;
import wulan.state.mapping.DateFormat;

/** Handles {@code ip}, whose doc values are the 16 bytes of an IPv6 address. It has no postings. */
public final class IpHandler extends FieldHandler {
  IpHandler() {
    super(null, ValueFormat.Kind.IP);
  }

  @Override
  public boolean parseValue(
      JsonParser parser, SchemaField field, ValueParser values, @Nullable Document document)
      throws IOException {
    BytesRef term = encodeAddress(parser.getText());
    values.countValue(field, term.length);
    if (document != null && (field.isIndexed() || field.hasDocValues())) {
      document.add(new SortedSetDocValuesField(field.getPath(), term));
    }
    return true;
  }

  @Override
  public BytesRef toTerm(SchemaField field, String text) {
    return encodeAddress(text);
  }

  /** Matches one address, or a block in CIDR notation. */
  @Override
  public Query createTermQuery(SchemaField field, Object value, QueryCompiler compiler) {
    String text = value.toString();
    String[] parts = text.split("/", 2);
    BytesRef lower = encodeAddress(parts[0]);
    BytesRef upper = BytesRef.deepCopyOf(lower);
    int addressBitCount = parts[0].contains(":") ? 128 : 32;
    int prefixLength = parts.length == 1 ? addressBitCount : Integer.parseInt(parts[1]);
    if (prefixLength < 0 || prefixLength > addressBitCount) {
      throw WulanException.createIllegalArgument("illegal prefix length in [" + text + "]");
    }
    for (int bit = 128 - addressBitCount + prefixLength; bit < 128; bit++) {
      lower.bytes[bit / 8] &= (byte) ~(0x80 >> (bit % 8));
      upper.bytes[bit / 8] |= (byte) (0x80 >> (bit % 8));
    }
    return ValueQueries.createColumnQuery(
        field, new ColumnQuery.TermRange(lower, upper, true, true));
  }

  @Override
  public Query createTermsQuery(SchemaField field, List<?> values, QueryCompiler compiler) {
    return ValueQueries.matchAnyRange(
        field, values.stream().map(value -> createTermQuery(field, value, compiler)).toList());
  }

  @Override
  public Query createRangeQuery(SchemaField field, Range range, QueryCompiler compiler) {
    return ValueQueries.createColumnQuery(field, ValueQueries.createTermRange(field, range));
  }

  @Override
  public String formatTerm(BytesRef term) {
    return formatAddress(InetAddressPoint.decode(BytesRef.deepCopyOf(term).bytes));
  }

  @Override
  public JsonNode readSourceValue(SchemaField field, JsonNode value, DateFormat dateFormat) {
    return TextNode.valueOf(formatTerm(encodeAddress(value.asText())));
  }

  public static BytesRef encodeAddress(String text) {
    return new BytesRef(InetAddressPoint.encode(parseAddress(text)));
  }

  private static InetAddress parseAddress(String text) {
    try {
      InetAddress address = InetAddress.ofLiteral(text);
      // The JDK also accepts the abbreviated IPv4 forms, such as 1.2.3 and 127.
      if (text.contains(":")
          ? !text.startsWith("[") && !text.contains("%")
          : address.getHostAddress().equals(text)) {
        return address;
      }
    } catch (IllegalArgumentException _) {
      // Reported below.
    }
    throw WulanException.createIllegalArgument("'" + text + "' is not an IP string literal.");
  }

  /** Returns the form of RFC 5952, in which the first longest run of zero groups is {@code ::}. */
  private static String formatAddress(InetAddress address) {
    String delimited = ":" + address.getHostAddress() + ":";
    for (int groupCount = 8; groupCount >= 2; groupCount--) {
      int start = delimited.indexOf(":0".repeat(groupCount) + ":");
      if (start >= 0) {
        int end = start + 2 * groupCount;
        return delimited.substring(Math.min(1, start), start)
            + "::"
            + delimited.substring(end + 1, Math.max(end + 1, delimited.length() - 1));
      }
    }
    return address.getHostAddress();
  }
}
