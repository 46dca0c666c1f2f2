import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import lemark.gateway.FeedPage;
import lemark.gateway.GatewayClient;
import lemark.gateway.GatewayException;
import lemark.gateway.GatewayOptions;
import lemark.gateway.Payment;
import lemark.gateway.PaymentEntry;
import lemark.gateway.PaymentResult;
import lemark.gateway.RevokedCursorException;
import lemark.verifier.EntryKind;
import lemark.verifier.Receipt;
import lemark.verifier.VerificationException;
import lemark.verifier.Verifier;

/**
 * Makes one call of the library's public API per JSON line, for the tests. An unexpected exception ends it.
 */
public final class Driver {
  private static final ObjectMapper JSON = new ObjectMapper();

  private GatewayClient client;

  private Driver() {}

  public static void main(String[] arguments) throws Exception {
    Driver driver = new Driver();
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    PrintStream output = new PrintStream(System.out, true, StandardCharsets.UTF_8);
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      ObjectNode response = JSON.createObjectNode();
      try {
        response.set("result", JSON.valueToTree(driver.runCall(JSON.readTree(line))));
      } catch (RevokedCursorException exception) {
        response.put("error", exception.toString()).put("resume_cursor", exception.getResumeCursor());
        response.put("first_revoked_index", exception.getFirstRevokedIndex());
      } catch (GatewayException | VerificationException | IllegalArgumentException exception) {
        response.put("error", exception.toString());
      }
      output.println(response);
    }
  }

  private Object runCall(JsonNode call) throws Exception {
    switch (call.get("method").asText()) {
      case "verify_receipt":
        return describeReceipt(loadVerifier(call).verifyReceiptFile(Path.of(call.get("receipt").asText())));
      case "connect":
        client = new GatewayClient(parseOptions(call), call.get("member").asText(), loadVerifier(call));
        return true;
      case "submit":
        List<Payment> payments = new ArrayList<>();
        call.get("payments").forEach(payment -> payments.add(parsePayment(payment)));
        return client.submitPayments(payments).stream().map(Driver::describeResult).toList();
      case "find":
        return describeResult(client.findPayment(parsePayment(call.get("payment"))));
      case "cancel":
        return describeResult(client.cancelPayment(parsePayment(call.get("payment"))));
      case "find_incoming":
        return client
            .findIncomingPayment(call.get("payer").asText(), call.get("reference").asText(),
                call.has("created_at") ? Instant.parse(call.get("created_at").asText()) : null)
            .map(Driver::describeEntry)
            .orElse(null);
      case "read_incoming":
        return describePage(client.readIncomingPayments(call.get("cursor").asLong()));
      case "read_outgoing":
        return describePage(client.readOutgoingPayments(call.get("cursor").asLong()));
      case "get_balance":
        return client.getBalance(call.get("account").asText(), "EUR").amount().toPlainString();
      default:
        throw new IllegalStateException("unknown method in " + call);
    }
  }

  private static Verifier loadVerifier(JsonNode call) throws Exception {
    Path genesis = Path.of(call.get("genesis").asText());
    return call.hasNonNull("history") ? Verifier.loadFiles(genesis, Path.of(call.get("history").asText()))
                                      : Verifier.loadFiles(genesis);
  }

  private static GatewayOptions parseOptions(JsonNode call) {
    List<URI> urls = new ArrayList<>();
    call.get("urls").forEach(url -> urls.add(URI.create(url.asText())));
    return new GatewayOptions(urls, call.get("token").asText())
        .withTimeouts(Duration.ofMillis(call.get("timeout_ms").asLong()),
            Duration.ofMillis(call.get("attempt_timeout_ms").asLong()));
  }

  private static Payment parsePayment(JsonNode fields) {
    Payment payment =
        new Payment(fields.get("reference").asText(), Instant.parse(fields.get("created_at").asText()),
            fields.get("debtor").asText(), fields.get("creditor").asText(),
            new BigDecimal(fields.get("amount").asText()), fields.get("currency").asText());
    payment = payment.withPayload(fields.path("payload").asText());
    return fields.path("is_queued").asBoolean()
        ? payment.withQueueOptions(new Payment.QueueOptions(Payment.Priority.NORMAL, null))
        : payment;
  }

  private static ObjectNode describeReceipt(Receipt receipt) {
    ObjectNode output =
        JSON.createObjectNode().put("index", receipt.getIndex()).put("text", receipt.getText());
    output.put("is_settled_payment", receipt.isSettledPayment());
    if (!receipt.hasTransfer()) {
      return output.put("verdict", "committed");
    }
    output.put("reference", receipt.getTransfer().reference());
    output.put("operation", receipt.getTransfer().operation().name());
    output.put("reason_code", receipt.getTransfer().outcome().getReasonCode());
    String successVerdict = receipt.getKind() == EntryKind.EVENT ? "applied" : "settled";
    return output.put("verdict",
        receipt.getTransfer().outcome().isRejection() ? "rejected"
            : receipt.isOpeningEvent()                ? "open"
                                                      : successVerdict);
  }

  private static ObjectNode describeResult(PaymentResult result) {
    ObjectNode output = result.receipt().map(Driver::describeReceipt).orElse(JSON.createObjectNode());
    return output.put("status", result.status().name())
        .put("is_replay", result.isReplay())
        .put("reason", result.reason());
  }

  private static ObjectNode describeEntry(PaymentEntry entry) {
    ObjectNode output = describeReceipt(entry.receipt()).put("cursor", entry.cursor());
    output.put(
        "payload", entry.payload().map(bytes -> new String(bytes, StandardCharsets.UTF_8)).orElse(null));
    return output.put("payload_error", entry.payloadError());
  }

  private static ObjectNode describePage(FeedPage page) {
    ObjectNode output =
        JSON.createObjectNode().put("next_cursor", page.nextCursor()).put("is_at_end", page.isAtEnd());
    ArrayNode entries = output.putArray("entries");
    page.entries().forEach(entry -> entries.add(describeEntry(entry)));
    return output;
  }
}
