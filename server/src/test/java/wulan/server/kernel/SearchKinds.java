package wulan.server.kernel;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import wulan.bench.workload.Listing;
import wulan.bench.workload.ListingGenerator;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.QueryGenerator;

/** The searches of {@link KernelBenchmark}. Their parameters are random, so they rarely repeat. */
final class SearchKinds {
  /** The shares are the kind's parts of the buyers' mix and of the profile {@code site}, or 0. */
  record Kind(
      String name, double share, double siteShare, Function<SplittableRandom, String> generator) {}

  /** The part of the profile {@code site} that is the buyers' mix. */
  private static final double BUYER_SHARE =
      1 - QueryGenerator.SITE_PERCENTAGES.values().stream().reduce(0, Integer::sum) / 100.0;

  /** The part of the buyers' mix that has a freshness decay in the profile {@code site}. */
  private static final double FRESH_SHARE = 0.1;

  private final ListingGenerator listings;
  private final QueryGenerator queries;
  private final List<Kind> kinds = new ArrayList<>();

  private SearchKinds(ListingGenerator listings, boolean repeatsQueries) {
    this.listings = listings;
    queries = new QueryGenerator(listings, !repeatsQueries);
  }

  static List<Kind> listKinds(
      ListingGenerator listings, boolean repeatsQueries, LongSupplier nowMillis) {
    SearchKinds all = new SearchKinds(listings, repeatsQueries);
    all.addBuyerKind("keywords", 0.4, OperationKind.KEYWORDS);
    all.addBuyerKind("by-date", 0.2, OperationKind.BROWSE_BY_DATE);
    all.addBuyerKind("by-price", 0.1, OperationKind.BROWSE_BY_PRICE);
    all.addBuyerKind("facets", 0.1, OperationKind.FACETS);
    all.addBuyerKind("geo", 0.1, OperationKind.GEO_RADIUS);
    all.addBuyerKind("later-page", 0.05, OperationKind.LATER_PAGE);
    all.addBuyerKind("seller", 0.05, OperationKind.SELLER_PAGE);
    all.kinds.add(
        new Kind(
            "fresh",
            0,
            BUYER_SHARE * FRESH_SHARE,
            random -> all.generateFresh(random, nowMillis.getAsLong())));
    QueryGenerator.SITE_PERCENTAGES.forEach(
        (kind, percentage) ->
            all.addGeneratedKind(
                kind.name().toLowerCase(Locale.ROOT).replace('_', '-'),
                0,
                percentage / 100.0,
                kind));
    all.addTemplate("match-all", "{}");
    all.addTemplate("all-by-price", "{'sort':['price']}");
    all.addTemplate("all-by-date", "{'sort':[{'bumped_at':'desc'}]}");
    all.addTemplate("all-by-keyword", "{'sort':['seller']}");
    all.addTemplate("by-doc", "{'size':1000,'sort':['_doc']}");
    all.addTemplate("ids", "{'query':{'ids':{'values':['$ID','1$ID','2$ID']}}}");
    all.addTemplate("number", "{'query':{'term':{'id':$ID}}}");
    all.addTemplate("regexp", "{'query':{'regexp':{'seller':'penjual-.*$DIGITS'}}}");
    all.addTemplate("phrase", "{'query':{'match_phrase':{'description':'$PHRASE'}}}");
    all.addTemplate("long-text", "{'query':{'match':{'description':'$TITLE $PHRASE'}}}");
    all.addTemplate("min-score", "{'min_score':2,'query':{'match':{'title':'$TITLE'}}}");
    all.addTemplate(
        "terminate", "{'terminate_after':100,'query':{'term':{'category':'$CATEGORY'}}}");
    all.addTemplate(
        "exact-total", "{'track_total_hits':true,'query':{'match':{'title':'$TITLE'}}}");
    all.addTemplate(
        "text-by-date", "{'sort':[{'bumped_at':'desc'}],'query':{'match':{'title':'$TITLE'}}}");
    all.addTemplate(
        "all-words",
        "{'query':{'multi_match':{'query':'$TITLE','fields':['title','description'],'operator':'and'}}}");
    all.addTemplate(
        "synonyms", "{'query':{'match':{'title':{'query':'$WORDS','analyzer':'synonyms'}}}}");
    all.addTemplate(
        "suggest",
        "{'size':0,'suggest':{'s':{'text':'$WORDSa','term':{'field':'description','suggest_mode':'always'}}}}");
    all.addTemplate(
        "two-keys",
        "{'sort':['price',{'bumped_at':'desc'}],'query':{'term':{'category':'$CATEGORY'}}}");
    return all.kinds;
  }

  /** Returns rules that pair the first words of titles, for the analyzer {@code synonyms}. */
  static List<String> listSynonymRules(ListingGenerator listings) {
    return IntStream.range(0, 10_000)
        .mapToObj(
            id ->
                listings
                    .generateLoadedListing(0, id)
                    .title()
                    .split(" ")[0]
                    .toLowerCase(Locale.ROOT))
        .distinct()
        .gather(Gatherers.windowFixed(2))
        .map(words -> String.join(",", words))
        .toList();
  }

  private void addBuyerKind(String name, double share, OperationKind kind) {
    double siteShare = BUYER_SHARE * (kind == OperationKind.KEYWORDS ? share - FRESH_SHARE : share);
    addGeneratedKind(name, share, siteShare, kind);
  }

  private void addGeneratedKind(String name, double share, double siteShare, OperationKind kind) {
    kinds.add(
        new Kind(
            name,
            share,
            siteShare,
            random -> queries.sampleQuery(0, kind, random).formatJson(false)));
  }

  private String generateFresh(SplittableRandom random, long nowMillis) {
    String body = queries.sampleQuery(0, OperationKind.KEYWORDS, random).formatJson(false);
    return "{'query':{'function_score':%s,'exp':{'bumped_at':{'origin':'%d','scale':'7d'}}}},'size':20}"
        .formatted(body.substring(0, body.indexOf(",\"size\"")), nowMillis)
        .replace('\'', '"');
  }

  /** The variables of {@code template} take the values of a random listing. */
  private void addTemplate(String name, String template) {
    kinds.add(new Kind(name, 0, 0, random -> fillTemplate(template, random)));
  }

  private String fillTemplate(String template, SplittableRandom random) {
    Listing listing = listings.generateLoadedListing(0, random.nextInt(100_000));
    List<String> words = List.of(listing.description().split(" "));
    List<String> titleWords = List.of(listing.title().split(" "));
    return template
        .replace('\'', '"')
        .replace("$WORDS", titleWords.get(0) + " " + titleWords.get(1))
        .replace("$ID", Integer.toString(listing.id()))
        .replace("$DIGITS", Integer.toString(random.nextInt(100, 1000)))
        .replace("$TITLE", listing.title())
        .replace("$PHRASE", String.join(" ", words.subList(3, 5)))
        .replace("$CATEGORY", listing.category());
  }
}
