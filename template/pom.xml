<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>job</artifactId>
  <version>1.0</version>

  <properties>
    <spotline.version>0.6.0</spotline.version>
    <maven.compiler.release>25</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
  </properties>

  <repositories>
    <!-- A mirror of "*" in settings.xml hides this directory; use "external:*" there. -->
    <repository>
      <id>spotline</id>
      <url>${project.baseUri}spotline-repository</url>
      <releases>
        <checksumPolicy>ignore</checksumPolicy>
      </releases>
    </repository>
  </repositories>

  <dependencies>
    <!-- Workers provide these two. Dependencies of the default scope are bundled into the jar. -->
    <dependency>
      <groupId>io.spotline</groupId>
      <artifactId>spotline-api</artifactId>
      <version>${spotline.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>io.spotline</groupId>
      <artifactId>spotline-genomics</artifactId>
      <version>${spotline.version}</version>
      <scope>provided</scope>
    </dependency>
    <!-- LocalRunner, which runs a job in a test. -->
    <dependency>
      <groupId>io.spotline</groupId>
      <artifactId>spotline-execution</artifactId>
      <version>${spotline.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>2.0.17</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>6.1.3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <finalName>job</finalName>
    <plugins>
      <!-- Finds an installed JDK 25 if Maven itself runs on an older one. -->
      <plugin>
        <artifactId>maven-toolchains-plugin</artifactId>
        <version>3.3.0</version>
        <configuration>
          <version>[25,)</version>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>select-jdk-toolchain</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <!-- With the last two options, Math gives the results that it gives on a worker. -->
          <argLine>--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UnlockDiagnosticVMOptions -XX:DisableIntrinsic=_dsin,_dcos,_dtan,_dtanh,_dlog,_dlog10,_dexp,_dpow,_dcbrt</argLine>
        </configuration>
      </plugin>
      <!-- The default of Maven 3.8 writes the build time into the jar, so a resumed job would reuse less. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <configuration>
          <createDependencyReducedPom>false</createDependencyReducedPom>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>shade</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
