package wulan.runtime.codec;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import wulan.runtime.codec.VariantCodecs.Subtype;
import wulan.runtime.network.Message;

/**
 * The message classes that this process can decode. Registering a handler or sending a request
 * registers the types involved; a message that is only nested in a component of an open message
 * type is registered by the module that consumes it. Thread-safe.
 */
public final class MessageTypes {
  private static final Map<Integer, Subtype> TYPES_BY_ID = new ConcurrentHashMap<>();

  private static final ClassValue<Subtype> DESCRIPTIONS =
      new ClassValue<>() {
        @Override
        protected Subtype computeValue(Class<?> type) {
          return Subtype.describeType(type);
        }
      };

  private static final ClassValue<List<Class<?>>> REGISTRATIONS =
      new ClassValue<>() {
        @Override
        protected List<Class<?>> computeValue(Class<?> type) {
          List<Class<?>> concreteTypes = Declarations.listConcreteTypes(type);
          for (Class<?> concreteType : concreteTypes) {
            Subtype description = DESCRIPTIONS.get(concreteType);
            Subtype previous = TYPES_BY_ID.putIfAbsent(description.id(), description);
            VariantCodecs.checkUniqueId(
                previous == null || previous.type() == concreteType, concreteType);
            if (previous == null) {
              registerResponseTypes(concreteType);
            }
          }
          return concreteTypes;
        }
      };

  /** Encodes any message as its 2-byte type ID and its components. */
  public static final Codec<Message> CODEC =
      Codec.createCodec(
          (writer, message) ->
              DESCRIPTIONS.get(VariantCodecs.getConcreteType(message)).writeValue(writer, message),
          reader -> {
            int typeId = Subtype.readId(reader);
            Subtype type = TYPES_BY_ID.get(typeId);
            if (type == null) {
              throw new UnregisteredTypeException(typeId);
            }
            return (Message) type.codec().readValue(reader);
          });

  /** A message, or one nested in it, has a type that this process has not registered. */
  public static final class UnregisteredTypeException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    UnregisteredTypeException(int typeId) {
      super("message type ID " + typeId + " is not registered");
    }
  }

  private MessageTypes() {}

  /** Reads the ID that {@link #CODEC} wrote, and returns whether it is that of {@code type}. */
  public static boolean hasType(BinaryReader reader, Class<? extends Message> type) {
    return Subtype.readId(reader) == DESCRIPTIONS.get(type).id();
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
}
