package wulan.repository;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.profiles.ProfileFileLocation;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import wulan.runtime.WulanException;
import wulan.snapshot.repository.BlobStore;
import wulan.state.backup.BackupFailures;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.settings.Setting;
import wulan.state.settings.Settings;

/** Checks the settings of {@code fs} and {@code s3} repositories, and opens them. Thread-safe. */
public final class BlobStores implements BlobStore.Factory {
  private static final String DEFAULT_CLIENT = "default";
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);
  private static final Setting<Boolean> PATH_STYLE = Setting.ofBoolean("path_style_access", false);

  /** OpenSearch compresses only metadata. Here the data is compressed, whatever its value. */
  private static final Setting<Boolean> COMPRESS = Setting.ofBoolean("compress", false);

  private static final Map<String, List<String>> KEYS_BY_TYPE =
      Map.of(
          "fs", List.of("location", "readonly", COMPRESS.key()),
          "s3",
              List.of(
                  "bucket",
                  "base_path",
                  "endpoint",
                  "region",
                  PATH_STYLE.key(),
                  "client",
                  "readonly",
                  COMPRESS.key()));

  private record ClientSettings(
      @Nullable URI endpoint, String region, boolean pathStyle, String profile) {}

  private final @Nullable Path repositoryPath;

  /** The garbage collector closes the idle connections of an evicted client. */
  private final LoadingCache<ClientSettings, S3Client> clients =
      Caffeine.newBuilder().maximumSize(16).build(BlobStores::createClient);

  /** {@code repositoryPath} contains every {@code fs} repository; null allows none. */
  public BlobStores(@Nullable Path repositoryPath) {
    this.repositoryPath = repositoryPath;
  }

  @Override
  public BlobStore openStore(RepositoryDefinition definition) throws IOException {
    List<String> knownKeys = KEYS_BY_TYPE.get(definition.type());
    if (knownKeys == null) {
      throw createRefusal(
          definition, "the type must be fs or s3, but was [" + definition.type() + "]");
    }
    Settings settings = definition.settings();
    for (String key : settings.values().keySet()) {
      if (key.matches("access_key|secret_key|session_token")) {
        throw createRefusal(
            definition,
            "["
                + key
                + "] would enter the cluster state; give each node AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, a credentials file or a role");
      } else if (!knownKeys.contains(key)) {
        throw createRefusal(
            definition, "unknown setting [" + key + "]; the settings are " + knownKeys);
      }
    }
    List.of(RepositoryDefinition.READ_ONLY, COMPRESS)
        .forEach(setting -> setting.getValue(settings));
    return definition.type().equals("fs") ? openDirectory(definition) : openBucket(definition);
  }

  private BlobStore openDirectory(RepositoryDefinition definition) throws IOException {
    String location = requireSetting(definition, "location");
    if (repositoryPath == null) {
      throw createRefusal(
          definition, "an fs repository needs the option --repository-path on every node");
    }
    Path allowed = repositoryPath.toRealPath();
    Path basePath = repositoryPath.toAbsolutePath();
    Path directory;
    try {
      directory = resolveLinks(basePath.resolve(location).normalize());
    } catch (InvalidPathException exception) {
      throw createRefusal(definition, "invalid location: " + exception.getReason());
    }
    if (!directory.startsWith(allowed)) {
      throw createRefusal(definition, "location [" + location + "] is outside --repository-path");
    }
    return new FileBlobStore(directory);
  }

  @Override
  public String resolveLocation(RepositoryDefinition definition) {
    Path basePath = Objects.requireNonNull(repositoryPath).toAbsolutePath();
    Path path = basePath.resolve(requireSetting(definition, "location")).normalize();
    try {
      return resolveDanglingLinks(path).toString();
    } catch (IOException _) {
      // A cyclic link or a denied directory leads to no other repository.
      return path.toString();
    }
  }

  /** As {@link #resolveLinks}, but also follows a link whose target an unmount has removed. */
  private static Path resolveDanglingLinks(Path path) throws IOException {
    try {
      return path.toRealPath();
    } catch (NoSuchFileException _) {
      Path parent = resolveDanglingLinks(Objects.requireNonNull(path.getParent()));
      return Files.isSymbolicLink(path)
          ? resolveDanglingLinks(parent.resolve(Files.readSymbolicLink(path)))
          : parent.resolve(path.getFileName()).normalize();
    }
  }

  /** Returns the real path of {@code path}, whose last names need not exist. */
  private static Path resolveLinks(Path path) throws IOException {
    Path parent = path.getParent();
    return parent == null || Files.exists(path, LinkOption.NOFOLLOW_LINKS)
        ? path.toRealPath()
        : resolveLinks(parent).resolve(path.getFileName());
  }

  private BlobStore openBucket(RepositoryDefinition definition) {
    Settings settings = definition.settings();
    String region = Objects.requireNonNullElse(settings.getString("region"), "us-east-1");
    if (!region.matches("[\\w-]+")) {
      throw createRefusal(definition, "[region] must have only letters, digits and hyphens");
    }
    ClientSettings client =
        new ClientSettings(
            parseEndpoint(definition),
            region,
            PATH_STYLE.getValue(settings),
            Objects.requireNonNullElse(settings.getString("client"), DEFAULT_CLIENT));
    String basePath =
        Objects.requireNonNullElse(settings.getString("base_path"), "").replaceAll("^/+|/+$", "");
    return new S3BlobStore(
        readCredentialsFile(client.profile, () -> clients.get(client)),
        requireSetting(definition, "bucket"),
        basePath.isEmpty() ? "" : basePath + "/");
  }

  /** The message omits the value, which can have a password. */
  private static @Nullable URI parseEndpoint(RepositoryDefinition definition) {
    String endpoint = definition.settings().getString("endpoint");
    if (endpoint == null) {
      return null;
    } else if (!endpoint.matches("(https?://)?([a-zA-Z0-9.-]+|\\[[0-9a-fA-F:]+])(:\\d{1,5})?/?")) {
      throw createRefusal(
          definition, "[endpoint] must be a host, with an optional http:// or https:// and port");
    }
    return URI.create(endpoint.contains("://") ? endpoint : "https://" + endpoint);
  }

  private static S3Client createClient(ClientSettings settings) {
    AwsCredentialsProvider credentials =
        settings.profile.equals(DEFAULT_CLIENT)
            ? DefaultCredentialsProvider.builder().build()
            : ProfileCredentialsProvider.create(settings.profile);
    return S3BlobStore.createClientBuilder()
        .credentialsProvider(
            () -> readCredentialsFile(settings.profile, credentials::resolveCredentials))
        .region(Region.of(settings.region))
        .endpointOverride(settings.endpoint)
        .forcePathStyle(settings.pathStyle)
        .overrideConfiguration(
            configuration -> configuration.apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
        .build();
  }

  /** Runs {@code reader}, for which the SDK reports a malformed file as it would a defect. */
  private static <T> T readCredentialsFile(String profile, Supplier<T> reader) {
    try {
      return reader.get();
    } catch (IllegalArgumentException | IllegalStateException | NullPointerException exception) {
      throw new WulanException(
          500,
          BackupFailures.REPOSITORY,
          "cannot read the profile [%s] of the credentials file %s or of %s, which must be UTF-8 without a byte order mark: %s"
              .formatted(
                  profile,
                  ProfileFileLocation.credentialsFilePath(),
                  ProfileFileLocation.configurationFilePath(),
                  exception.getMessage()));
    }
  }

  private static String requireSetting(RepositoryDefinition definition, String key) {
    String value = definition.settings().getString(key);
    if (value == null || value.isBlank()) {
      throw createRefusal(definition, "the setting [" + key + "] is required");
    }
    return value;
  }

  private static WulanException createRefusal(RepositoryDefinition definition, String reason) {
    return new WulanException(
        400, BackupFailures.REPOSITORY, "[" + definition.name() + "] " + reason);
  }
}
