<!-- Logging is off, except while the trace option prints it with virtual times. -->
<configuration>
  <root level="OFF"/>
</configuration>
