package wulan.rest.search;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import wulan.api.suggest.Suggester;
import wulan.api.suggest.Suggestion;

/** Writes the {@code suggest} of a search response. */
final class SuggestionWriter {
  private SuggestionWriter() {}

  /** Writes nothing without {@code suggestions}. */
  static void writeSuggestions(
      JsonGenerator generator,
      List<Suggester> suggesters,
      List<Suggestion> suggestions,
      boolean typedKeys)
      throws IOException {
    if (suggestions.isEmpty()) {
      return;
    }
    generator.writeObjectFieldStart("suggest");
    for (int i = 0; i < suggestions.size(); i++) {
      boolean isTerm = suggesters.get(i).kind() instanceof Suggester.Term;
      generator.writeArrayFieldStart(
          (!typedKeys ? "" : isTerm ? "term#" : "phrase#") + suggesters.get(i).name());
      for (Suggestion.Entry entry : suggestions.get(i).entries()) {
        generator.writeStartObject();
        generator.writeStringField("text", entry.text());
        generator.writeNumberField("offset", entry.offset());
        generator.writeNumberField("length", entry.length());
        generator.writeArrayFieldStart("options");
        for (Suggestion.Option option : entry.options()) {
          writeOption(generator, option, isTerm);
        }
        generator.writeEndArray();
        generator.writeEndObject();
      }
      generator.writeEndArray();
    }
    generator.writeEndObject();
  }

  private static void writeOption(JsonGenerator generator, Suggestion.Option option, boolean isTerm)
      throws IOException {
    generator.writeStartObject();
    generator.writeStringField("text", option.text());
    if (option.highlighted() != null) {
      generator.writeStringField("highlighted", option.highlighted());
    }
    generator.writeNumberField("score", option.score());
    if (option.collateMatch() != null) {
      generator.writeBooleanField("collate_match", option.collateMatch());
    }
    if (isTerm) {
      generator.writeNumberField("freq", option.frequency());
    }
    generator.writeEndObject();
  }
}
