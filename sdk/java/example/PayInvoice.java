import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import lemark.gateway.FeedPage;
import lemark.gateway.GatewayClient;
import lemark.gateway.GatewayOptions;
import lemark.gateway.Payment;
import lemark.gateway.PaymentEntry;
import lemark.gateway.PaymentResult;
import lemark.verifier.Receipt;
import lemark.verifier.Verifier;

/** Pays an invoice of 12.50 EUR, saves its receipt, and prints the member's incoming payments. */
public final class PayInvoice {
  private PayInvoice() {}

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 7) {
      System.err.println("usage: PayInvoice URL TOKEN_FILE GENESIS MEMBER CREDITOR REFERENCE CREATED_AT");
      System.exit(2);
    }
    GatewayOptions options =
        new GatewayOptions(List.of(URI.create(arguments[0])), Files.readString(Path.of(arguments[1])));
    String member = arguments[3];
    GatewayClient client = new GatewayClient(options, member, Verifier.loadFiles(Path.of(arguments[2])));

    // The reference and the time come from the caller's records, so a second run pays nothing.
    Payment payment = new Payment(
        arguments[5], Instant.parse(arguments[6]), member, arguments[4], new BigDecimal("12.50"), "EUR");
    PaymentResult result = client.submitPayment(payment);
    System.out.println(result.status() + " " + result.reason() + (result.isReplay() ? "(replay)" : ""));
    if (result.receipt().isPresent()) {
      Files.writeString(Path.of("invoice.tlog-proof"), result.receipt().get().getText());
    }

    FeedPage page = new FeedPage(List.of(), 0, false);
    while (!page.isAtEnd()) {
      page = client.readIncomingPayments(page.nextCursor());
      for (PaymentEntry entry : page.entries()) {
        // A bank books the payment here, and stores entry.cursor() in the same database transaction.
        Receipt receipt = entry.receipt();
        System.out.println("received " + receipt.getAmount() + " " + receipt.getTransfer().currency()
            + " from " + receipt.getTransfer().member());
      }
    }
    System.exit(result.isSettled() ? 0 : 1);
  }
}
