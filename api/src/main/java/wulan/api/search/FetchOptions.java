package wulan.api.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.query.Highlight;
import wulan.api.script.Script;
import wulan.runtime.codec.Since;

/**
 * What each returned hit contains.
 *
 * @param includeId false for {@code stored_fields: _none_}
 * @param sourceFields the option {@code fields}, whose values are parsed from the source
 */
public record FetchOptions(
    SourceFilter source,
    boolean includeId,
    boolean includeVersion,
    boolean includeSeqNo,
    boolean explain,
    List<String> storedFields,
    List<FormattedField> docValueFields,
    @Nullable Highlight highlight,
    List<FormattedField> sourceFields,
    boolean includeNamedQueryScores,
    @Since(4) List<ScriptField> scriptFields) {
  public static final FetchOptions DEFAULT =
      new FetchOptions(
          SourceFilter.ALL,
          true,
          false,
          false,
          false,
          List.of(),
          List.of(),
          null,
          List.of(),
          false,
          List.of());

  public FetchOptions withSource(SourceFilter newSource) {
    return new FetchOptions(
        newSource,
        includeId,
        includeVersion,
        includeSeqNo,
        explain,
        storedFields,
        docValueFields,
        highlight,
        sourceFields,
        includeNamedQueryScores,
        scriptFields);
  }

  /** With {@code ignoresFailure}, a hit on which the script fails lacks the field. */
  public record ScriptField(String name, Script script, boolean ignoresFailure) {}

  /** The fields that match {@code pattern}, with a date or decimal format. */
  public record FormattedField(String pattern, @Nullable String format) {}
}
