<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>wulan</groupId>
    <artifactId>wulan-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>wulan-replication</artifactId>
  <description>Primary-to-replica replication, reads and recovery</description>

  <dependencies>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-engine-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-wal</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-simulated-runtime</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>wulan</groupId>
      <artifactId>wulan-master</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- The simulator runs the in-memory store, and the engine runs the store's contract test. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <includes>
                <include>wulan/replication/testing/**</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
