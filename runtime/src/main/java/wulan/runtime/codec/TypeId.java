package wulan.runtime.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that stands for a message, a subtype of a sealed interface, or an enum constant in
 * encoded data, so that renaming, moving and reordering them changes no format. It is from 0 to
 * 65,535, and is unique among all messages, among the subtypes, or among the constants. A released
 * number is never changed or reused.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD})
public @interface TypeId {
  int value();
}
