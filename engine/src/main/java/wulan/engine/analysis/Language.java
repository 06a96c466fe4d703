package wulan.engine.analysis;

import java.util.Locale;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.ar.ArabicAnalyzer;
import org.apache.lucene.analysis.de.GermanAnalyzer;
import org.apache.lucene.analysis.en.EnglishAnalyzer;
import org.apache.lucene.analysis.es.SpanishAnalyzer;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.hi.HindiAnalyzer;
import org.apache.lucene.analysis.id.IndonesianAnalyzer;
import org.apache.lucene.analysis.it.ItalianAnalyzer;
import org.apache.lucene.analysis.nl.DutchAnalyzer;
import org.apache.lucene.analysis.pt.PortugueseAnalyzer;
import org.apache.lucene.analysis.ru.RussianAnalyzer;
import org.apache.lucene.analysis.tr.TurkishAnalyzer;
import org.jspecify.annotations.Nullable;

/** The languages that have a built-in analyzer and a stop word list. */
enum Language {
  ARABIC,
  DUTCH,
  ENGLISH,
  FRENCH,
  GERMAN,
  HINDI,
  INDONESIAN,
  ITALIAN,
  PORTUGUESE,
  RUSSIAN,
  SPANISH,
  TURKISH;

  static @Nullable Language findByName(String name) {
    return Stream.of(values())
        .filter(language -> language.name().toLowerCase(Locale.ROOT).equals(name))
        .findFirst()
        .orElse(null);
  }

  CharArraySet getStopWords() {
    return switch (this) {
      case ARABIC -> ArabicAnalyzer.getDefaultStopSet();
      case DUTCH -> DutchAnalyzer.getDefaultStopSet();
      case ENGLISH -> EnglishAnalyzer.getDefaultStopSet();
      case FRENCH -> FrenchAnalyzer.getDefaultStopSet();
      case GERMAN -> GermanAnalyzer.getDefaultStopSet();
      case HINDI -> HindiAnalyzer.getDefaultStopSet();
      case INDONESIAN -> IndonesianAnalyzer.getDefaultStopSet();
      case ITALIAN -> ItalianAnalyzer.getDefaultStopSet();
      case PORTUGUESE -> PortugueseAnalyzer.getDefaultStopSet();
      case RUSSIAN -> RussianAnalyzer.getDefaultStopSet();
      case SPANISH -> SpanishAnalyzer.getDefaultStopSet();
      case TURKISH -> TurkishAnalyzer.getDefaultStopSet();
    };
  }

  Analyzer createAnalyzer(CharArraySet stopWords, CharArraySet stemExclusions) {
    return switch (this) {
      case ARABIC -> new ArabicAnalyzer(stopWords, stemExclusions);
      case DUTCH -> new DutchAnalyzer(stopWords, stemExclusions);
      case ENGLISH -> new EnglishAnalyzer(stopWords, stemExclusions);
      case FRENCH -> new FrenchAnalyzer(stopWords, stemExclusions);
      case GERMAN -> new GermanAnalyzer(stopWords, stemExclusions);
      case HINDI -> new HindiAnalyzer(stopWords, stemExclusions);
      case INDONESIAN -> new IndonesianAnalyzer(stopWords, stemExclusions);
      case ITALIAN -> new ItalianAnalyzer(stopWords, stemExclusions);
      case PORTUGUESE -> new PortugueseAnalyzer(stopWords, stemExclusions);
      case RUSSIAN -> new RussianAnalyzer(stopWords, stemExclusions);
      case SPANISH -> new SpanishAnalyzer(stopWords, stemExclusions);
      case TURKISH -> new TurkishAnalyzer(stopWords, stemExclusions);
    };
  }
}
