package lemark.gateway;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * How to reach a member's gateways. After a failure, the next attempt uses the next of {@code urls}.
 * {@code tokenSupplier} runs before each attempt, so a token can be rotated. {@code timeout} limits all
 * attempts of a request together, and {@code attemptTimeout} each. {@code httpClient} holds the TLS and proxy
 * settings.
 */
public record GatewayOptions(List<URI> urls, Supplier<String> tokenSupplier, Duration timeout,
    Duration attemptTimeout, HttpClient httpClient) {
  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127(\\.[0-9]{1,3}){3}|\\[::1\\]");

  public GatewayOptions {
    urls = List.copyOf(urls);
    Objects.requireNonNull(tokenSupplier, "tokenSupplier");
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("urls is empty");
    }
    urls.forEach(GatewayOptions::validateUrl);
    if (timeout.toMillis() <= 0 || attemptTimeout.toMillis() <= 0) {
      throw new IllegalArgumentException(
          "timeout " + timeout + " and attemptTimeout " + attemptTimeout + " must be positive");
    }
    if (httpClient.followRedirects() != HttpClient.Redirect.NEVER) {
      throw new IllegalArgumentException("httpClient follows redirects, which could disclose the token");
    }
  }

  /** An attempt may take 35 s, since a gateway answers within 30 s by default, and a request 120 s. */
  public GatewayOptions(List<URI> urls, String token) {
    this(urls,
        ()
            -> token,
        Duration.ofSeconds(120), Duration.ofSeconds(35),
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(5))
            .build());
  }

  public GatewayOptions withTimeouts(Duration newTimeout, Duration newAttemptTimeout) {
    return new GatewayOptions(urls, tokenSupplier, newTimeout, newAttemptTimeout, httpClient);
  }

  public GatewayOptions withHttpClient(HttpClient newClient) {
    return new GatewayOptions(urls, tokenSupplier, timeout, attemptTimeout, newClient);
  }

  private static void validateUrl(URI url) {
    if (url.getHost() == null || url.getRawQuery() != null || url.getRawFragment() != null) {
      throw new IllegalArgumentException("URL " + url + " must have a host, and no query or fragment");
    }
    boolean isLocal = "http".equals(url.getScheme()) && LOOPBACK_HOST.matcher(url.getHost()).matches();
    if (!isLocal && !"https".equals(url.getScheme())) {
      throw new IllegalArgumentException(
          "URL " + url + " must use https, unless its host is a loopback address");
    }
  }
}
