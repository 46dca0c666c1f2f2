package lemark.gateway;

import java.util.Optional;
import lemark.verifier.Receipt;

/**
 * A payment that has ended. {@code cursor} resumes a feed after it. {@code payload} has the digest that the
 * receipt names. It is absent if it contradicts the transfer or is lost, and {@code payloadError} then says
 * which.
 */
public record PaymentEntry(long cursor, Receipt receipt, Optional<byte[]> payload, String payloadError) {}
