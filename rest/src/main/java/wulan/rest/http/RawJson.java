package wulan.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.OutputStream;

/** Embeds JSON that is already encoded in a response. */
public final class RawJson {
  private static final SerializedString EMPTY = new SerializedString("");

  private RawJson() {}

  /** Writes {@code json}, one valid value in UTF-8, without decoding it. */
  public static void writeValue(JsonGenerator generator, byte[] json) throws IOException {
    if (generator.getOutputTarget() instanceof OutputStream output) {
      generator.writeRawValue(EMPTY); // Writes the separator that precedes a value.
      generator.flush();
      output.write(json);
    } else {
      generator.writeRawValue(new String(json, UTF_8));
    }
  }
}
