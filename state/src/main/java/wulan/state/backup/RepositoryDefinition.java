package wulan.state.backup;

import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;
import wulan.state.settings.Setting;
import wulan.state.settings.Settings;

/**
 * A registered snapshot repository. Its settings hold no secret.
 *
 * @param type {@code fs} or {@code s3}
 */
public record RepositoryDefinition(String name, String type, Settings settings) {
  public static final Setting<Boolean> READ_ONLY = Setting.ofBoolean("readonly", false);

  public boolean isReadOnly() {
    return READ_ONLY.getValue(settings);
  }

  /** Returns the {@code location} setting, which only an {@code fs} repository has. */
  public @Nullable String findLocation() {
    return settings.getString("location");
  }

  /** Throws a 400 if the repository is registered as read-only. */
  public void checkWritable() {
    if (isReadOnly()) {
      throw new WulanException(
          400, BackupFailures.REPOSITORY, "[" + name + "] is registered with readonly=true");
    }
  }
}
