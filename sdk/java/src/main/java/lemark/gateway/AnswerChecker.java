package lemark.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lemark.verifier.VerificationException.quoteText;
import static lemark.verifier.VerificationException.requireCondition;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import lemark.gateway.PaymentResult.Status;
import lemark.verifier.CursorCodec;
import lemark.verifier.Operation;
import lemark.verifier.Outcome;
import lemark.verifier.Receipt;
import lemark.verifier.Transfer;
import lemark.verifier.VerificationException;
import lemark.verifier.Verifier;

/**
 * A gateway, or a proxy before it, could answer with a valid receipt of something else. This class takes
 * every fact about a payment from its verified receipt, and compares it with the request. It throws
 * VerificationException.
 */
record AnswerChecker(Verifier verifier, String member) {
  private static final Map<String, Status> STATUSES_WITHOUT_RECEIPT = Map.of("expired", Status.EXPIRED,
      "refused", Status.REFUSED, "unknown", Status.UNKNOWN, "pending", Status.UNKNOWN);

  List<PaymentResult> checkResults(List<Payment> payments, JsonNode answers) {
    requireCondition(answers.isArray() && answers.size() == payments.size(),
        "the answer is not an array of %d elements", payments.size());
    List<PaymentResult> results = new ArrayList<>();
    for (int index = 0; index < payments.size(); index++) {
      Payment payment = payments.get(index);
      requireEqual("reference", readText(answers.get(index), "reference"), payment.reference());
      results.add(checkResult(payment, answers.get(index)));
    }
    return List.copyOf(results);
  }

  PaymentResult checkResult(Payment payment, JsonNode answer) {
    if (!answer.has("receipt")) {
      String statusName = readText(answer, "status");
      Status status = STATUSES_WITHOUT_RECEIPT.get(statusName);
      requireCondition(status != null && !answer.has("outcome"),
          "the answer has the status %s, and no receipt", quoteText(statusName));
      return new PaymentResult(status, Optional.empty(), false, answer.path("reason").asText());
    }
    Receipt receipt = verifyPaymentReceipt(answer);
    Transfer transfer = receipt.getTransfer();
    requireEqual("operation", transfer.operation().name(), Operation.TRANSFER.name());
    requireReference(transfer, member, payment.reference());
    requireEqual("debtor account", transfer.debtorAccount(), payment.debtorAccount());
    requireEqual("creditor account", transfer.creditorAccount(), payment.creditorAccount());
    requireEqual("currency", transfer.currency(), payment.currency());
    requireCondition(receipt.getAmount().compareTo(payment.amount()) == 0,
        "the answer is of another request: its amount is %s, expected %s", receipt.getAmount(),
        payment.amount());
    requireCondition(transfer.hasPayload(payment.payload().getBytes(UTF_8)),
        "the answer is of another request: its payload differs");
    // A UUID names one payment at any age, and the rejection of a duplicate can have its original's time.
    if (!References.isUuid(payment.reference()) && transfer.outcome() != Outcome.DUPLICATE) {
      requireEqual("created_at", transfer.createdAt().toString(), payment.createdAt().toString());
    }
    Status status = receipt.isSettledPayment() ? Status.SETTLED
        : receipt.isOpeningEvent()             ? Status.OPEN
                                               : Status.REJECTED;
    return new PaymentResult(status, Optional.of(receipt), answer.path("is_replay").booleanValue(),
        transfer.outcome().getReasonCode());
  }

  PaymentEntry checkIncomingPayment(String payer, String reference, JsonNode answer) {
    PaymentEntry entry = checkEntry(answer, true);
    requireReference(entry.receipt().getTransfer(), payer, reference);
    return entry;
  }

  /** Requires ascending indexes after {@code cursor}, so that no payment is delivered twice. */
  FeedPage checkPage(long cursor, JsonNode answer, boolean isIncoming) {
    CursorCodec codec = verifier.getCursorCodec();
    long previousIndex = codec.decodeCursor(cursor);
    requireCondition(answer.path("payments").isArray(), "the answer has no array payments");
    List<PaymentEntry> entries = new ArrayList<>();
    for (JsonNode element : answer.get("payments")) {
      PaymentEntry entry = checkEntry(element, isIncoming);
      long index = entry.receipt().getIndex();
      requireCondition(index > previousIndex, "the page has entry %d after index %d", index, previousIndex);
      requireCondition(readInteger(element, "cursor") == entry.cursor(), "the cursor of entry %d is not %d",
          index, entry.cursor());
      previousIndex = index;
      entries.add(entry);
    }
    long nextCursor = readInteger(answer, "next_cursor");
    requireCondition(codec.decodeCursor(nextCursor) >= previousIndex, "next_cursor %d precedes index %d",
        nextCursor, previousIndex);
    return new FeedPage(List.copyOf(entries), nextCursor, answer.path("is_at_end").booleanValue());
  }

  /**
   * Requires that a recovery of the history has revoked {@code cursor}, since the caller then reverses
   * bookings.
   */
  RevokedCursorException checkRevocation(long cursor, JsonNode error) {
    CursorCodec codec = verifier.getCursorCodec();
    long resumeCursor = codec.findResumeCursor(cursor).orElseThrow(
        () -> new VerificationException("no disaster recovery of the history has revoked cursor " + cursor));
    requireCondition(
        readInteger(error, "resume_cursor") == resumeCursor, "resume_cursor is not %d", resumeCursor);
    return new RevokedCursorException(cursor, codec.decodeCursor(resumeCursor) + 1, resumeCursor);
  }

  Balance checkBalance(String account, String currency, JsonNode answer) {
    requireEqual("account", readText(answer, "account"), account);
    requireEqual("currency", readText(answer, "currency"), currency);
    int minorDigits =
        verifier.getConfiguration()
            .findCurrency(currency)
            .orElseThrow(
                () -> new VerificationException("the history has no currency " + quoteText(currency)))
            .minorDigits();
    return new Balance(BigDecimal.valueOf(readInteger(answer, "balance_minor"), minorDigits),
        readInteger(answer, "sequence"), readInteger(answer, "commit_index"));
  }

  private PaymentEntry checkEntry(JsonNode answer, boolean isIncoming) {
    Receipt receipt = verifyPaymentReceipt(answer);
    Transfer transfer = receipt.getTransfer();
    boolean isOwn = transfer.member().equals(member);
    requireCondition(isIncoming
            ? !isOwn && receipt.isSettledPayment() && transfer.getCreditor().equals(member)
            : isOwn && !receipt.isOpeningEvent(),
        "entry %d is not %s %s", receipt.getIndex(),
        isIncoming ? "a settled payment to" : "an ended payment of", member);
    long cursor = verifier.getCursorCodec().encodeIndex(receipt.getIndex());
    if (!answer.has("payload_base64")) {
      String error = answer.path("payload_lost").booleanValue() ? "the payload is lost"
                                                                : readText(answer, "payload_mismatch");
      return new PaymentEntry(cursor, receipt, Optional.empty(), error);
    }
    byte[] payload = readBase64(answer, "payload_base64");
    requireCondition(
        transfer.hasPayload(payload), "the payload of entry %d does not have its digest", receipt.getIndex());
    return new PaymentEntry(cursor, receipt, Optional.of(payload), "");
  }

  private Receipt verifyPaymentReceipt(JsonNode answer) {
    Receipt receipt = verifier.verifyReceipt(readText(answer, "receipt"));
    Operation operation = receipt.getTransfer().operation();
    requireCondition(
        operation.movesMoney(), "the answer is of another request: its operation is %s", operation);
    return receipt;
  }

  private static void requireReference(Transfer transfer, String payer, String reference) {
    requireEqual("payer", transfer.member(), payer);
    requireEqual("reference", References.normalizeSpelling(transfer.reference()), reference);
  }

  private static void requireEqual(String fieldName, String actual, String expected) {
    if (!actual.equals(expected)) {
      throw new VerificationException("the answer is of another request: its " + fieldName + " is "
          + quoteText(actual) + ", expected " + quoteText(expected));
    }
  }

  private static String readText(JsonNode object, String name) {
    requireCondition(object.path(name).isTextual(), "the answer has no string %s", name);
    return object.get(name).textValue();
  }

  private static long readInteger(JsonNode object, String name) {
    JsonNode value = object.path(name);
    requireCondition(
        value.isIntegralNumber() && value.canConvertToLong(), "the answer has no integer %s", name);
    return value.longValue();
  }

  private static byte[] readBase64(JsonNode object, String name) {
    try {
      return Base64.getDecoder().decode(readText(object, name));
    } catch (IllegalArgumentException exception) {
      throw new VerificationException(name + " is not base64");
    }
  }
}
