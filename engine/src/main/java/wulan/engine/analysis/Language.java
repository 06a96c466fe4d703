package wulan.engine.analysis;

import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.bg.BulgarianAnalyzer;
import org.apache.lucene.analysis.bn.BengaliAnalyzer;
import org.apache.lucene.analysis.br.BrazilianAnalyzer;
import org.apache.lucene.analysis.ca.CatalanAnalyzer;
import org.apache.lucene.analysis.cjk.CJKAnalyzer;
import org.apache.lucene.analysis.ckb.SoraniAnalyzer;
import org.apache.lucene.analysis.cz.CzechAnalyzer;
import org.apache.lucene.analysis.da.DanishAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.el.GreekAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.et.EstonianAnalyzer;
import org.apache.lucene.analysis.eu.BasqueAnalyzer;
import org.apache.lucene.analysis.fa.PersianAnalyzer;
import org.apache.lucene.analysis.fi.FinnishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.ga.IrishAnalyzer;
import org.apache.lucene.analysis.gl.GalicianAnalyzer;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.hu.HungarianAnalyzer;
import org.apache.lucene.analysis.hy.ArmenianAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.lt.LithuanianAnalyzer;
import org.apache.lucene.analysis.lv.LatvianAnalyzer;
import org.apache.lucene.analysis.ne.NepaliAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.no.NorwegianAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ro.RomanianAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.sr.SerbianAnalyzer;
import org.apache.lucene.analysis.sv.SwedishAnalyzer;
import org.apache.lucene.analysis.ta.TamilAnalyzer;
import org.apache.lucene.analysis.te.TeluguAnalyzer;
import org.apache.lucene.analysis.th.ThaiAnalyzer;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;
import org.jspecify.annotations.Nullable;

/** The languages that have a built-in analyzer and a stop word list. */
@SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
enum Language {
  ARABIC(1, ArabicAnalyzer::getDefaultStopSet, ArabicAnalyzer::new),
  ARMENIAN(4, ArmenianAnalyzer::getDefaultStopSet, ArmenianAnalyzer::new),
  BASQUE(4, BasqueAnalyzer::getDefaultStopSet, BasqueAnalyzer::new),
  BENGALI(4, BengaliAnalyzer::getDefaultStopSet, BengaliAnalyzer::new),
  BRAZILIAN(4, BrazilianAnalyzer::getDefaultStopSet, BrazilianAnalyzer::new),
  BULGARIAN(4, BulgarianAnalyzer::getDefaultStopSet, BulgarianAnalyzer::new),
  CATALAN(4, CatalanAnalyzer::getDefaultStopSet, CatalanAnalyzer::new),
  CJK(4, CJKAnalyzer::getDefaultStopSet, (stopWords, _) -> new CJKAnalyzer(stopWords)),
  CZECH(4, CzechAnalyzer::getDefaultStopSet, CzechAnalyzer::new),
  DANISH(4, DanishAnalyzer::getDefaultStopSet, DanishAnalyzer::new),
  DUTCH(1, DutchAnalyzer::getDefaultStopSet, DutchAnalyzer::new),
  ENGLISH(1, EnglishAnalyzer::getDefaultStopSet, EnglishAnalyzer::new),
  ESTONIAN(4, EstonianAnalyzer::getDefaultStopSet, EstonianAnalyzer::new),
  FINNISH(4, FinnishAnalyzer::getDefaultStopSet, FinnishAnalyzer::new),
  FRENCH(1, FrenchAnalyzer::getDefaultStopSet, FrenchAnalyzer::new),
  GALICIAN(4, GalicianAnalyzer::getDefaultStopSet, GalicianAnalyzer::new),
  GERMAN(1, GermanAnalyzer::getDefaultStopSet, GermanAnalyzer::new),
  GREEK(4, GreekAnalyzer::getDefaultStopSet, (stopWords, _) -> new GreekAnalyzer(stopWords)),
  HINDI(1, HindiAnalyzer::getDefaultStopSet, HindiAnalyzer::new),
  HUNGARIAN(4, HungarianAnalyzer::getDefaultStopSet, HungarianAnalyzer::new),
  INDONESIAN(1, IndonesianAnalyzer::getDefaultStopSet, IndonesianAnalyzer::new),
  IRISH(4, IrishAnalyzer::getDefaultStopSet, IrishAnalyzer::new),
  ITALIAN(1, ItalianAnalyzer::getDefaultStopSet, ItalianAnalyzer::new),
  LATVIAN(4, LatvianAnalyzer::getDefaultStopSet, LatvianAnalyzer::new),
  LITHUANIAN(4, LithuanianAnalyzer::getDefaultStopSet, LithuanianAnalyzer::new),
  NEPALI(4, NepaliAnalyzer::getDefaultStopSet, NepaliAnalyzer::new),
  NORWEGIAN(4, NorwegianAnalyzer::getDefaultStopSet, NorwegianAnalyzer::new),
  PERSIAN(4, PersianAnalyzer::getDefaultStopSet, (stopWords, _) -> new PersianAnalyzer(stopWords)),
  PORTUGUESE(1, PortugueseAnalyzer::getDefaultStopSet, PortugueseAnalyzer::new),
  ROMANIAN(4, RomanianAnalyzer::getDefaultStopSet, RomanianAnalyzer::new),
  RUSSIAN(1, RussianAnalyzer::getDefaultStopSet, RussianAnalyzer::new),
  SERBIAN(4, SerbianAnalyzer::getDefaultStopSet, SerbianAnalyzer::new),
  SORANI(4, SoraniAnalyzer::getDefaultStopSet, SoraniAnalyzer::new),
  SPANISH(1, SpanishAnalyzer::getDefaultStopSet, SpanishAnalyzer::new),
  SWEDISH(4, SwedishAnalyzer::getDefaultStopSet, SwedishAnalyzer::new),
  TAMIL(4, TamilAnalyzer::getDefaultStopSet, TamilAnalyzer::new),
  TELUGU(4, TeluguAnalyzer::getDefaultStopSet, TeluguAnalyzer::new),
  THAI(4, ThaiAnalyzer::getDefaultStopSet, (stopWords, _) -> new ThaiAnalyzer(stopWords)),
  TURKISH(1, TurkishAnalyzer::getDefaultStopSet, TurkishAnalyzer::new);

  /** The first analysis version that has the language. */
  final int firstVersion;

  private final Supplier<CharArraySet> defaultStopWords;
  private final BiFunction<CharArraySet, CharArraySet, Analyzer> analyzerFactory;

  Language(
      int firstVersion,
      Supplier<CharArraySet> defaultStopWords,
      BiFunction<CharArraySet, CharArraySet, Analyzer> analyzerFactory) {
    this.firstVersion = firstVersion;
    this.defaultStopWords = defaultStopWords;
    this.analyzerFactory = analyzerFactory;
  }

  static @Nullable Language findByName(String name) {
    return Stream.of(values())
        .filter(language -> language.name().toLowerCase(Locale.ROOT).equals(name))
        .findFirst()
        .orElse(null);
  }

  CharArraySet getStopWords() {
    return defaultStopWords.get();
  }

  /** Returns whether the analyzer takes {@code stem_exclusion}. */
  boolean hasStemExclusions() {
    return this != CJK && this != GREEK && this != PERSIAN && this != THAI;
  }

  /** Returns whether the tokens of a text are those of its words, which spaces separate. */
  boolean analyzesWordByWord() {
    return this != CJK && this != PERSIAN && this != THAI;
  }

  Analyzer createAnalyzer(CharArraySet stopWords, CharArraySet stemExclusions) {
    return analyzerFactory.apply(stopWords, stemExclusions);
  }
}
