# Untested: never built. The build context is the unpacked release archive.
FROM eclipse-temurin:25-jdk
COPY bin /opt/spotline/bin
COPY lib /opt/spotline/lib
# Without the ahead-of-time cache, every worker starts more slowly.
RUN /opt/spotline/bin/spotline create-cache
USER 10001:10001
ENTRYPOINT ["/opt/spotline/bin/spotline"]
