package dev.freezeframe.api.inspection;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.math.BigDecimal;

/**
 * Reads the value of a task's variable. It keeps the text of a number that {@link BigDecimal}
 * cannot represent: a negative zero, or one whose exponent is out of range.
 */
final class VariableDeserializer extends JsonDeserializer<JsonNode> {
  @Override
  public JsonNode deserialize(JsonParser parser, DeserializationContext context)
      throws IOException {
    if (parser.isExpectedStartObjectToken()) {
      ObjectNode object = context.getNodeFactory().objectNode();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        object.set(name, deserialize(parser, context));
      }
      return object;
    }
    if (parser.isExpectedStartArrayToken()) {
      ArrayNode array = context.getNodeFactory().arrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(deserialize(parser, context));
      }
      return array;
    }
    return parser.currentToken().isNumeric() && !isRepresentable(parser.getText())
        ? context.getNodeFactory().rawValueNode(new RawValue(parser.getText()))
        : context.readTree(parser);
  }

  @Override
  public JsonNode getNullValue(DeserializationContext context) {
    return context.getNodeFactory().nullNode();
  }

  private static boolean isRepresentable(String number) {
    try {
      return new BigDecimal(number).signum() != 0 || !number.startsWith("-");
    } catch (NumberFormatException _) {
      return false;
    }
  }
}
