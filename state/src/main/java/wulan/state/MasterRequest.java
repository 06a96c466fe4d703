package wulan.state;

import wulan.runtime.Message;

/** A state change that the elected master is asked for. Each type has one handler on the master. */
public interface MasterRequest extends Message {}
