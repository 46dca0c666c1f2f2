package lemark.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;

/**
 * Repeats a request byte for byte while its outcome is unknown, which the gateway answers without paying
 * twice.
 */
final class RetryingTransport {
  // A load balancer answers 408, 502 or 504 when it loses a connection.
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(408, 429, 502, 503, 504);
  private static final Pattern TOKEN = Pattern.compile("[!-~]+");
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 2000;
  private static final int MAX_QUOTED_BODY_LENGTH = 500;

  private final GatewayOptions options;
  private volatile int preferredUrlIndex;

  RetryingTransport(GatewayOptions options) {
    this.options = options;
  }

  /** Returns the first response that is not retryable. With a {@code jsonBody}, the method is POST. */
  HttpResponse<byte[]> sendRequest(String target, byte[] jsonBody)
      throws GatewayException, InterruptedException {
    long deadlineNanos = System.nanoTime() + options.timeout().toNanos();
    int urlIndex = preferredUrlIndex;
    for (long backoffMillis = MIN_BACKOFF_MILLIS;;
         backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
      URI url = options.urls().get(urlIndex);
      long delayMillis = ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis);
      IOException failure;
      try {
        long attemptNanos = Math.min(options.attemptTimeout().toNanos(), deadlineNanos - System.nanoTime());
        HttpResponse<byte[]> response = sendAttempt(buildRequest(url, target, jsonBody), attemptNanos);
        if (!RETRYABLE_STATUSES.contains(response.statusCode())) {
          preferredUrlIndex = urlIndex;
          return response;
        }
        failure = new IOException(describeResponse(response));
        // Retry-After applies to one gateway.
        delayMillis += options.urls().size() == 1 ? parseRetryAfterMillis(response) : 0;
      } catch (IOException exception) {
        failure = exception;
      }
      // Waiting does not make a certificate trusted, but another gateway's may be.
      if (System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis) - deadlineNanos >= 0
          || (options.urls().size() == 1 && isCertificateFailure(failure))) {
        throw new GatewayException(GatewayException.UNAVAILABLE,
            "the outcome is unknown; the last attempt, at " + url + ", failed with " + failure, failure);
      }
      urlIndex = (urlIndex + 1) % options.urls().size();
      Thread.sleep(delayMillis);
    }
  }

  static String describeResponse(HttpResponse<byte[]> response) {
    String body =
        new String(response.body(), 0, Math.min(response.body().length, MAX_QUOTED_BODY_LENGTH), UTF_8);
    return "HTTP status " + response.statusCode() + ": " + body.replaceAll("\\p{C}+", " ").strip();
  }

  private HttpRequest buildRequest(URI url, String target, byte[] jsonBody) {
    String token = options.tokenSupplier().get().strip();
    // The JDK's message for an invalid header would contain the token.
    if (!TOKEN.matcher(token).matches()) {
      throw new IllegalArgumentException("the token must be one word of printable ASCII, without its scopes");
    }
    HttpRequest.Builder builder =
        HttpRequest.newBuilder(URI.create(url.toString().replaceFirst("/+$", "") + target));
    builder.header("Authorization", "Bearer " + token);
    if (jsonBody != null) {
      builder.header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofByteArray(jsonBody));
    }
    return builder.build();
  }

  // The timeout of an HttpRequest ends with the response's header, so it would not detect a stalled body.
  private HttpResponse<byte[]> sendAttempt(HttpRequest request, long timeoutNanos)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<byte[]>> response =
        options.httpClient().sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      return response.get(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (TimeoutException exception) {
      throw new IOException(
          "no response within " + Duration.ofNanos(timeoutNanos).toMillis() + " ms", exception);
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception.getCause());
    } finally {
      response.cancel(true);
    }
  }

  private static long parseRetryAfterMillis(HttpResponse<byte[]> response) {
    String seconds = response.headers().firstValue("Retry-After").orElse("");
    return seconds.matches("[0-9]{1,4}") ? 1000 * Long.parseLong(seconds) : 0;
  }

  private static boolean isCertificateFailure(Throwable failure) {
    return failure != null
        && (failure instanceof CertificateException || isCertificateFailure(failure.getCause()));
  }
}
