package lemark.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import lemark.verifier.VerificationException;
import lemark.verifier.Verifier;

/**
 * One member's payments over its gateways. Every receipt that it returns is verified, and is of the payment
 * that was asked for. Its methods block, and retry until the timeout. It is thread-safe.
 */
public final class GatewayClient {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int HTTP_OK = 200;
  private static final int HTTP_ACCEPTED = 202;

  /** {@code errorCode} is empty for a success. Otherwise {@code body} is the error object. */
  private record Answer(String errorCode, JsonNode body) {
    JsonNode requireSuccess() throws GatewayException {
      if (!errorCode.isEmpty()) {
        throw new GatewayException(errorCode, body.path("message").asText(), null);
      }
      return body;
    }
  }

  private final RetryingTransport transport;
  private final String member;
  private final AtomicReference<Verifier> verifier;

  /** {@code member} is the one whose key the gateways hold. No connection opens here. */
  public GatewayClient(GatewayOptions options, String member, Verifier verifier) {
    this.transport = new RetryingTransport(Objects.requireNonNull(options, "options"));
    this.member = Objects.requireNonNull(member, "member");
    this.verifier = new AtomicReference<>(Objects.requireNonNull(verifier, "verifier"));
  }

  /** Returns the constructor's verifier, extended by the verified links that a gateway has supplied since. */
  public Verifier getVerifier() {
    return verifier.get();
  }

  /** Waits until the payment is final or open. Repeating the call pays nothing twice. */
  public PaymentResult submitPayment(Payment payment) throws GatewayException, InterruptedException {
    return submitPayments(List.of(payment)).get(0);
  }

  /**
   * Submits up to 10,000 payments in one request of up to 16 MiB, and returns their results in the same
   * order.
   */
  public List<PaymentResult> submitPayments(List<Payment> payments)
      throws GatewayException, InterruptedException {
    List<Payment> submitted = List.copyOf(payments);
    if (submitted.isEmpty()) {
      return List.of();
    }
    ArrayNode body = JSON.createArrayNode();
    submitted.forEach(payment -> writePayment(payment, body.addObject()));
    JsonNode answers =
        callGateway("/v1/transfers?receipt=true", body.toString().getBytes(UTF_8)).requireSuccess();
    return checkAnswer(checker -> checker.checkResults(submitted, answers));
  }

  /** Reads the current state of a payment, such as an open one, without submitting it. */
  public PaymentResult findPayment(Payment payment) throws GatewayException, InterruptedException {
    JsonNode answer = callGateway("/v1/transfers" + formatPaymentQuery(payment), null).requireSuccess();
    return checkAnswer(checker -> checker.checkResult(payment, answer));
  }

  /**
   * Cancels an open payment, and returns its state, which is SETTLED if that came too late, and can still be
   * OPEN.
   */
  public PaymentResult cancelPayment(Payment payment) throws GatewayException, InterruptedException {
    // The gateway cancels by reference, which could be that of another payment.
    PaymentResult current = findPayment(payment);
    if (current.status() != PaymentResult.Status.OPEN) {
      return current;
    }
    Answer answer = callGateway("/v1/open-payments/cancel" + formatPaymentQuery(payment), new byte[0]);
    JsonNode entry =
        answer.errorCode().equals("not_applied") ? answer.body().path("entry") : answer.requireSuccess();
    return checkAnswer(checker -> checker.checkResult(payment, entry));
  }

  /**
   * Finds the settled payment to this member that {@code payer} has sent under {@code reference}, such as a
   * UETR.
   *
   * @throws GatewayException with the code {@code created_at_required} if {@code reference} is no UUID, and
   *     its latest use is no such payment, since an earlier use may be one
   */
  public Optional<PaymentEntry> findIncomingPayment(String payer, String reference)
      throws GatewayException, InterruptedException {
    return findIncomingPayment(payer, reference, null);
  }

  /** The same for the use of {@code reference} with {@code createdAt}, unless that is null. */
  public Optional<PaymentEntry> findIncomingPayment(String payer, String reference, Instant createdAt)
      throws GatewayException, InterruptedException {
    String normalized = References.normalizeReference(reference);
    Answer answer = callGateway("/v1/incoming-payments/" + encodeParameter(payer)
            + "?receipt=true&payloads=true&reference=" + encodeParameter(normalized)
            + (createdAt == null ? "" : "&created_at=" + encodeParameter(createdAt.toString())),
        null);
    if (answer.errorCode().equals("payment_not_found")) {
      return Optional.empty();
    }
    JsonNode body = answer.requireSuccess();
    return Optional.of(checkAnswer(checker -> checker.checkIncomingPayment(payer, normalized, body)));
  }

  /**
   * Reads the settled payments from other members after {@code cursor}, which is 0 at the start. It waits up
   * to a second for a new one. To process each exactly once, store its cursor in the same database
   * transaction as its effect.
   *
   * @throws RevokedCursorException if a disaster recovery has revoked entries up to {@code cursor}
   */
  public FeedPage readIncomingPayments(long cursor) throws GatewayException, InterruptedException {
    return readFeed(cursor, true);
  }

  /** The same for the member's own settled and rejected payments. An open one appears when it ends. */
  public FeedPage readOutgoingPayments(long cursor) throws GatewayException, InterruptedException {
    return readFeed(cursor, false);
  }

  public Balance getBalance(String account, String currency) throws GatewayException, InterruptedException {
    JsonNode answer = callGateway(
        "/v1/balances/" + encodeParameter(currency) + "?account=" + encodeParameter(account), null)
                          .requireSuccess();
    return checkAnswer(checker -> checker.checkBalance(account, currency, answer));
  }

  private FeedPage readFeed(long cursor, boolean isIncoming) throws GatewayException, InterruptedException {
    String path = isIncoming ? "/v1/incoming-payments" : "/v1/outgoing-payments";
    Answer answer = callGateway(path + "?receipt=true&payloads=true&wait=true&cursor=" + cursor, null);
    if (answer.errorCode().equals(RevokedCursorException.CODE)) {
      RevokedCursorException revocation =
          checkAnswer(checker -> checker.checkRevocation(cursor, answer.body()));
      throw revocation;
    }
    JsonNode page = answer.requireSuccess();
    return checkAnswer(checker -> checker.checkPage(cursor, page, isIncoming));
  }

  /**
   * An answer can depend on a later configuration, so a failed check is repeated with the gateway's history.
   */
  private <T> T checkAnswer(Function<AnswerChecker, T> check) throws GatewayException, InterruptedException {
    try {
      return check.apply(new AnswerChecker(verifier.get(), member));
    } catch (VerificationException firstFailure) {
      HttpResponse<byte[]> response = transport.sendRequest("/v1/history", null);
      if (response.statusCode() != HTTP_OK) {
        throw new GatewayException(GatewayException.UNVERIFIED_ANSWER,
            firstFailure.getMessage() + "; the request for the history got "
                + RetryingTransport.describeResponse(response),
            firstFailure);
      }
      try {
        String history = new String(response.body(), UTF_8);
        return check.apply(
            new AnswerChecker(verifier.updateAndGet(known -> known.extendHistory(history)), member));
      } catch (VerificationException failure) {
        throw new GatewayException(GatewayException.UNVERIFIED_ANSWER, failure.getMessage(), failure);
      }
    }
  }

  private Answer callGateway(String target, byte[] jsonBody) throws GatewayException, InterruptedException {
    HttpResponse<byte[]> response = transport.sendRequest(target, jsonBody);
    IOException parseFailure = null;
    try {
      JsonNode body = JSON.readTree(response.body());
      if (response.statusCode() == HTTP_OK || response.statusCode() == HTTP_ACCEPTED) {
        return new Answer("", body);
      }
      String errorCode = body.path("error").path("code").asText();
      if (!errorCode.isEmpty()) {
        return new Answer(errorCode, body.get("error"));
      }
    } catch (IOException exception) {
      parseFailure = exception;
    }
    throw new GatewayException(GatewayException.UNVERIFIED_ANSWER,
        "the response is not a gateway's: " + RetryingTransport.describeResponse(response), parseFailure);
  }

  private static void writePayment(Payment payment, ObjectNode object) {
    object.put("reference", payment.reference()).put("created_at", payment.createdAt().toString());
    object.put("debtor_account", payment.debtorAccount()).put("creditor_account", payment.creditorAccount());
    object.put("amount", payment.amount().toPlainString()).put("currency", payment.currency());
    object.put("payload", payment.payload());
    Payment.QueueOptions queue = payment.queueOptions();
    if (queue != null) {
      object.put("mode", "queue").put("priority", queue.priority().name().toLowerCase(Locale.ROOT));
      object.put("expires_at", Objects.toString(queue.expiresAt(), null));
    }
  }

  private static String formatPaymentQuery(Payment payment) {
    String query = "?receipt=true&reference=" + encodeParameter(payment.reference());
    // With another time than its first submission's, a UUID that has settled would not be found.
    return References.isUuid(payment.reference())
        ? query
        : query + "&created_at=" + encodeParameter(payment.createdAt().toString());
  }

  // The gateway does not take a plus sign for a space.
  private static String encodeParameter(String value) {
    return URLEncoder.encode(value, UTF_8).replace("+", "%20");
  }
}
