package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.ConditionalTokenFilter;
import org.apache.lucene.analysis.miscellaneous.RemoveDuplicatesTokenFilter;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;
import wulan.state.settings.Settings;

/** Emits each token once for every branch, at one position. A branch is a chain of filters. */
final class Multiplexer extends TokenFilter {
  static final String TYPE = "multiplexer";

  /** The type of the stage if a branch has a synonym filter. */
  static final String SYNONYM_STAGE_TYPE = "synonym_multiplexer";

  private final PositionIncrementAttribute increment =
      addAttribute(PositionIncrementAttribute.class);
  private final int branchCount;
  private @Nullable State token;
  private int branchIndex;

  private Multiplexer(TokenStream input, int branchCount) {
    super(input);
    this.branchCount = branchCount;
  }

  /** Returns the filter names of each branch of {@code definition}; none for another type. */
  static List<List<JsonNode>> listBranches(JsonNode definition) {
    if (!definition.path("type").asText().equals(TYPE)) {
      return List.of();
    }
    JsonNode filters = definition.path("filters");
    // The commas of a single value separate branches, and those of an element separate filters.
    List<String> branches =
        filters.isValueNode()
            ? Settings.splitList(filters.asText())
            : filters.valueStream().map(JsonNode::asText).toList();
    return branches.stream()
        .map(
            branch -> Settings.splitList(branch).stream().<JsonNode>map(TextNode::valueOf).toList())
        .toList();
  }

  /** Applies {@code branches} to each token, and drops the duplicates among their results. */
  static UnaryOperator<TokenStream> createFilter(
      List<List<UnaryOperator<TokenStream>>> branches, boolean preserveOriginal) {
    List<List<UnaryOperator<TokenStream>>> chains = new ArrayList<>(branches);
    if (preserveOriginal) {
      chains.addFirst(List.of());
    }
    return input -> {
      Multiplexer multiplexer = new Multiplexer(input, chains.size());
      TokenStream output = multiplexer;
      for (int index = 0; index < chains.size(); index++) {
        output = multiplexer.applyBranch(output, index, chains.get(index));
      }
      return new RemoveDuplicatesTokenFilter(output);
    };
  }

  private TokenStream applyBranch(
      TokenStream tokens, int index, List<UnaryOperator<TokenStream>> filters) {
    if (filters.isEmpty()) {
      return tokens;
    }
    UnaryOperator<TokenStream> chain =
        branchInput -> {
          TokenStream output = branchInput;
          for (UnaryOperator<TokenStream> filter : filters) {
            output = filter.apply(output);
          }
          return output;
        };
    return new ConditionalTokenFilter(tokens, chain) {
      @Override
      protected boolean shouldFilter() {
        return branchIndex == index;
      }
    };
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (token != null && ++branchIndex < branchCount) {
      restoreState(token);
      increment.setPositionIncrement(0);
      return true;
    }
    branchIndex = 0;
    token = input.incrementToken() ? captureState() : null;
    return token != null;
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    token = null;
  }
}
