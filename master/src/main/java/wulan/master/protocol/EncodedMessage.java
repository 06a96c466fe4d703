package wulan.master.protocol;

import wulan.runtime.Message;
import wulan.runtime.WulanException;
import wulan.runtime.codec.RecordCodec;

/**
 * A message with its class name. The master decodes it in the request's handler, so that it needs
 * no registration, and a malformed one fails alone.
 */
@SuppressWarnings("ArrayRecordComponent")
public record EncodedMessage(String className, byte[] bytes) {
  @SuppressWarnings("unchecked")
  public static EncodedMessage encodeMessage(Message message) {
    Class<Message> type = (Class<Message>) message.getClass();
    return new EncodedMessage(type.getName(), RecordCodec.getCodec(type).encodeValue(message));
  }

  /** Returns the message, or throws a 400 if it is not a valid record of {@code expectedType}. */
  public <M extends Message> M decodeMessage(Class<M> expectedType) {
    try {
      Class<? extends M> type =
          Class.forName(className, false, expectedType.getClassLoader()).asSubclass(expectedType);
      return RecordCodec.getCodec(type).decodeValue(bytes);
    } catch (ClassNotFoundException | RuntimeException exception) {
      throw WulanException.createIllegalArgument(
          "the master cannot decode " + className + ": " + exception);
    }
  }
}
