"""Saves, lists and watches a patient's observations, with the etcd3 package."""

import json

from keepers import connect

FOLDER = "patient/7/Observation."


def observation(name, value, unit):
    return json.dumps(
        {
            "resourceType": "Observation",
            "status": "final",
            "subject": {"reference": "Patient/7"},
            "code": {"text": name},
            "valueQuantity": {"value": value, "unit": unit},
        }
    )


def main():
    client = connect()
    events, stop_watching = client.watch_prefix(FOLDER)

    client.put(FOLDER + "pulse", observation("pulse", 72, "/min"))
    client.put(FOLDER + "temperature", observation("temperature", 38.4, "Cel"))
    client.delete(FOLDER + "pulse")

    seen = []
    for event in (next(events) for _ in range(3)):
        print("revision", event.mod_revision, type(event).__name__, event.key.decode())
        seen.append(type(event).__name__)
    stop_watching()

    left = [json.loads(value)["valueQuantity"] for value, _ in client.get_prefix(FOLDER)]
    print("left:", left)
    assert seen == ["PutEvent", "PutEvent", "DeleteEvent"]
    assert left == [{"value": 38.4, "unit": "Cel"}]


if __name__ == "__main__":
    main()
