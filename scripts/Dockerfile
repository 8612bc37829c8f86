# scripts/release puts this beside the wheels. Keep /data on a volume: it has the key, and a coordinator's ledger.
FROM python:3.13-slim
RUN --mount=target=/wheels pip install --no-cache-dir /wheels/*_"$(uname -m)".whl \
    && useradd --create-home --home-dir /data swarmweave
USER swarmweave
WORKDIR /data
VOLUME /data
ENTRYPOINT ["swarmweave"]
