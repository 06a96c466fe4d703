package wulan.state;

import org.jspecify.annotations.Nullable;

/**
 * Asks the master to create or replace a credential, or to delete it if {@code credential} is null.
 */
public record PutCredentialRequest(long requestId, String name, @Nullable Credential credential)
    implements MasterRequest {}
