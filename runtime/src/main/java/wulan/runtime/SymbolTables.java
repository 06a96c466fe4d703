package wulan.runtime;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.UTF8StreamJsonParser;
import com.fasterxml.jackson.core.sym.ByteQuadsCanonicalizer;
import java.lang.reflect.Field;

/**
 * Accesses the symbol table of a Jackson parser of UTF-8, which searches colliding names linearly.
 * That parser alone reports byte offsets, and it has no option to work without the table.
 */
final class SymbolTables {
  private static final Field SYMBOLS = findSymbolsField();

  private SymbolTables() {}

  /** Returns the length of the linear search, or 0 for another kind of parser. */
  static int countCollisions(JsonParser parser) {
    try {
      return parser instanceof UTF8StreamJsonParser
          ? ((ByteQuadsCanonicalizer) SYMBOLS.get(parser)).spilloverCount()
          : 0;
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot read " + SYMBOLS, exception);
    }
  }

  /** Gives a parser of UTF-8 an empty table, which does not change what it returns. */
  static void resetTable(JsonParser parser) {
    try {
      // Without flags, a table neither interns names nor fails on collisions.
      SYMBOLS.set(parser, ByteQuadsCanonicalizer.createRoot().makeChild(0));
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot write " + SYMBOLS, exception);
    }
  }

  private static Field findSymbolsField() {
    try {
      Field field = UTF8StreamJsonParser.class.getDeclaredField("_symbols");
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException exception) {
      throw new LinkageError("this version of Jackson has no field _symbols", exception);
    }
  }
}
