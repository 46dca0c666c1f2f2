package lemark.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;

/**
 * An instruction to pay. Store it before the first submission: it executes at most once only if every retry,
 * also one after a restart of the program, has the same {@code reference} and {@code createdAt}.
 * {@code createdAt} is truncated to microseconds. {@code queueOptions} is null for an immediate payment.
 */
public record Payment(String reference, Instant createdAt, String debtorAccount, String creditorAccount,
    BigDecimal amount, String currency, String payload, QueueOptions queueOptions) {
  private static final int MAX_DIGIT_COUNT = 18;

  public enum Priority { URGENT, HIGH, NORMAL }

  /** Lets a payment wait for funds. With a null {@code expiresAt}, it waits for 24 hours. */
  public record QueueOptions(Priority priority, Instant expiresAt) {
    public QueueOptions {
      Objects.requireNonNull(priority, "priority");
    }
  }

  public Payment {
    reference = References.normalizeReference(reference);
    createdAt = Objects.requireNonNull(createdAt, "createdAt").truncatedTo(ChronoUnit.MICROS);
    Objects.requireNonNull(debtorAccount, "debtorAccount");
    Objects.requireNonNull(creditorAccount, "creditorAccount");
    Objects.requireNonNull(currency, "currency");
    Objects.requireNonNull(amount, "amount");
    if (amount.signum() < 0 || amount.scale() > MAX_DIGIT_COUNT
        || (long) amount.precision() - amount.scale() > MAX_DIGIT_COUNT) {
      throw new IllegalArgumentException("amount " + amount + " is negative, or has more than "
          + MAX_DIGIT_COUNT + " digits before or after the decimal point");
    }
    if (!UTF_8.newEncoder().canEncode(Objects.requireNonNull(payload, "payload"))) {
      throw new IllegalArgumentException("payload has an unpaired surrogate");
    }
  }

  /** An immediate payment without a payload. */
  public Payment(String reference, Instant createdAt, String debtorAccount, String creditorAccount,
      BigDecimal amount, String currency) {
    this(reference, createdAt, debtorAccount, creditorAccount, amount, currency, "", null);
  }

  public Payment withPayload(String newPayload) {
    return new Payment(
        reference, createdAt, debtorAccount, creditorAccount, amount, currency, newPayload, queueOptions);
  }

  public Payment withQueueOptions(QueueOptions newOptions) {
    return new Payment(
        reference, createdAt, debtorAccount, creditorAccount, amount, currency, payload, newOptions);
  }
}
