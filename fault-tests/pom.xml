<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>wulan</groupId>
    <artifactId>wulan-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>wulan-fault-tests</artifactId>
  <description>Fault injection on real processes under load</description>

  <properties>
    <!-- The clients share the processors with up to 8 nodes, and would spend them on C2. -->
    <test.jvm.options>-XX:TieredStopAtLevel=1</test.jvm.options>
  </properties>

  <dependencies>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-server</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>copy-dependencies</goal>
            </goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <includeScope>runtime</includeScope>
              <stripVersion>true</stripVersion>
              <overWriteReleases>true</overWriteReleases>
              <silent>true</silent>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- A scenario takes over a minute on 2 cores, so only three run without -Dfull. -->
    <profile>
      <id>short</id>
      <activation>
        <property>
          <name>!full</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-surefire-plugin</artifactId>
            <configuration>
              <includesFile>${project.basedir}/src/test/short-suite.txt</includesFile>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
