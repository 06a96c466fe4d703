<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>wulan</groupId>
    <artifactId>wulan-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>wulan-server</artifactId>
  <description>The wulan commands, configuration, wiring and the local cluster launcher</description>

  <dependencies>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-rest</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-engine</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-bench</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.opensearch.client</groupId>
      <artifactId>opensearch-java</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
