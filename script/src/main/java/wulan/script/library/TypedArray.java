package wulan.script.library;

import java.lang.reflect.Array;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An array of a script: a list of fixed length that converts what is stored to its type. */
public final class TypedArray extends AbstractList<@Nullable Object> {
  private final Class<?> elementType;
  private final @Nullable Object[] elements;

  private TypedArray(Class<?> elementType, int length) {
    this.elementType = elementType;
    elements = new Object[length];
    Arrays.fill(elements, Array.get(Array.newInstance(elementType, 1), 0));
  }

  public static TypedArray createArray(Execution execution, Class<?> elementType, int length) {
    execution.allocateBytes(Values.OBJECT_BYTES + Values.ELEMENT_BYTES * Math.max(0L, length));
    return new TypedArray(elementType, length);
  }

  public static TypedArray copyElements(Execution execution, Class<?> elementType, List<?> values) {
    TypedArray array = createArray(execution, elementType, values.size());
    for (int i = 0; i < values.size(); i++) {
      array.set(i, values.get(i));
    }
    return array;
  }

  @Override
  public @Nullable Object get(int index) {
    return elements[index];
  }

  @Override
  public @Nullable Object set(int index, @Nullable Object element) {
    Object previous = elements[index];
    elements[index] = Conversions.convertImplicitly(element, elementType);
    return previous;
  }

  @Override
  public int size() {
    return elements.length;
  }
}
