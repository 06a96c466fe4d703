package wulan.script.syntax;

/** A type as the source names it, such as {@code int} or {@code String[]}. */
public record TypeName(int offset, String name, boolean isArray) {
  static TypeName createDynamic(int offset) {
    return new TypeName(offset, "def", false);
  }
}
