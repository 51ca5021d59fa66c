# Untested: never built. The build context is the unpacked release archive.
FROM eclipse-temurin:25-jdk
COPY bin /opt/spotline/bin
COPY lib /opt/spotline/lib
# The first command of this kind creates the ahead-of-time cache. Status 5 means "no cluster".
RUN /opt/spotline/bin/spotline cluster status || [ $? -eq 5 ]
USER 10001:10001
ENTRYPOINT ["/opt/spotline/bin/spotline"]
