<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>wulan</groupId>
    <artifactId>wulan-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>wulan-consensus</artifactId>
  <description>Raft</description>

  <dependencies>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-simulated-runtime</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
