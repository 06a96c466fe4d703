package wulan.runtime.codec;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import wulan.runtime.Invariants;
import wulan.runtime.Message;

/**
 * The message classes that this process can decode. Registering a handler or sending a request
 * registers the types involved; a message that is only nested in a component of an open message
 * type is registered by the module that consumes it. Thread-safe.
 */
public final class MessageTypes {
  private static final Map<Integer, Class<?>> TYPES_BY_ID = new ConcurrentHashMap<>();

  private static final ClassValue<List<Class<?>>> REGISTRATIONS =
      new ClassValue<>() {
        @Override
        protected List<Class<?>> computeValue(Class<?> type) {
          List<Class<?>> concreteTypes = RecordCodec.listConcreteTypes(type);
          for (Class<?> concreteType : concreteTypes) {
            Class<?> previous = TYPES_BY_ID.put(computeTypeId(concreteType), concreteType);
            Invariants.checkInvariant(
                previous == null || previous == concreteType,
                "%s and %s have the same type ID; rename one",
                previous,
                concreteType);
            if (previous == null) {
              registerResponseTypes(concreteType);
            }
          }
          return concreteTypes;
        }
      };

  /** Encodes any message as its 4-byte type ID and its components. */
  public static final Codec<Message> CODEC =
      Codec.createCodec(
          (writer, message) -> {
            writer.writeFixedInt(computeTypeId(message.getClass()));
            RecordCodec.ofAnyClass(message.getClass()).writeValue(writer, message);
          },
          reader -> {
            int typeId = reader.readFixedInt();
            Class<?> type = TYPES_BY_ID.get(typeId);
            if (type == null) {
              throw new UnregisteredTypeException(typeId);
            }
            return (Message) RecordCodec.ofAnyClass(type).readValue(reader);
          });

  /** A message, or one nested in it, has a type that this process has not registered. */
  public static final class UnregisteredTypeException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    UnregisteredTypeException(int typeId) {
      super("message type ID " + typeId + " is not registered");
    }
  }

  private MessageTypes() {}

  /**
   * Returns whether {@code bytes}, written by {@link #CODEC}, start with the ID of {@code type}.
   */
  public static boolean hasType(byte[] bytes, Class<? extends Message> type) {
    return new BinaryReader(bytes).readFixedInt() == computeTypeId(type);
  }

  /** Registers {@code type}, or a sealed type's leaves, with their response types; returns them. */
  public static List<Class<?>> registerTypes(Class<?> type) {
    return REGISTRATIONS.get(type);
  }

  private static void registerResponseTypes(Class<?> type) {
    for (Type supertype : type.getGenericInterfaces()) {
      if (supertype instanceof ParameterizedType parameterized) {
        if (parameterized.getActualTypeArguments()[0] instanceof Class<?> argument
            && Message.class.isAssignableFrom(argument)) {
          registerTypes(argument);
        }
        registerResponseTypes((Class<?>) parameterized.getRawType());
      } else {
        registerResponseTypes((Class<?>) supertype);
      }
    }
  }

  private static int computeTypeId(Class<?> type) {
    return type.getName().hashCode();
  }
}
