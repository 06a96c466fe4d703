package wulan.state.admin;

import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.TypeId;
import wulan.state.Credential;
import wulan.state.MasterRequest;

/**
 * Asks the master to create or replace a credential, or to delete it if {@code credential} is null.
 */
@TypeId(204)
public record PutCredentialRequest(long requestId, String name, @Nullable Credential credential)
    implements MasterRequest {}
