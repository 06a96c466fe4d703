package wulan.runtime.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record component, a message, a subtype of a sealed interface or an enum constant that
 * earlier format versions lack. Reading an earlier version gives such a component its default.
 * Writing anything but that default in an earlier version is refused with a 400, unless the
 * component is {@link #droppable}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  /** The first format version that has the marked element. */
  int value();

  /**
   * The default of a component: a number, a boolean or a string, or else the name of an enum
   * constant or static field of the component's type. If it is omitted, the default is null for a
   * nullable component, and otherwise zero, false, empty, or the enum constant with the lowest ID.
   */
  String defaultValue() default "";

  /**
   * Whether an earlier version is written without the component, whatever its value is. The reader
   * must then be correct with the default.
   */
  boolean droppable() default false;
}
