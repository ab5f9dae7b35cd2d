# The image of twin and twin-kubernetes. Build it in the directory of an unpacked release archive:
#
#   docker build --file container/Dockerfile --tag REGISTRY/twin:VERSION .
#
# The base has the public certificate authorities, for a Prometheus behind HTTPS.
FROM gcr.io/distroless/static-debian12:nonroot
COPY twin twin-kubernetes twin-hpa /usr/local/bin/
ENTRYPOINT ["twin"]
