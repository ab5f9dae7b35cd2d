controllers:
  repair:
    executable: ./polling_repair.py
    codec: json
    polling: true
    settings: {repair.pause_seconds: 20}
