<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Control characters in a message are replaced, and a stack trace is indented, so that users' text cannot forge a line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level %logger{0}: %replace(%msg){'[\p{Cc}\p{Zl}\p{Zp}]', ' '}%n%replace(%replace(%ex){'[\p{Cc}\p{Zl}\p{Zp}&amp;&amp;[^\n\t]]', ' '}){'(?m)^', '    '}%nopex</pattern>
    </encoder>
  </appender>
  <!-- The loss of a zone logs two lines for each of its shards, while writes wait for the master's state thread. -->
  <appender name="queued" class="ch.qos.logback.classic.AsyncAppender">
    <queueSize>32768</queueSize>
    <discardingThreshold>0</discardingThreshold>
    <appender-ref ref="console"/>
  </appender>
  <logger name="wulan.master.shard" additivity="false">
    <appender-ref ref="queued"/>
  </logger>
  <logger name="io.netty" level="WARN"/>
  <!-- The thresholds of each index decide which of these lines exist. -->
  <logger name="wulan.coordinator.search.SlowQueryLog" level="TRACE"/>
  <logger name="wulan.rest.security.AuditLog" level="INFO"/>
  <root level="${WULAN_LOG_LEVEL:-INFO}">
    <appender-ref ref="console"/>
  </root>
</configuration>
