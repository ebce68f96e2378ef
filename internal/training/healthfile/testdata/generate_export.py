"""Usage: generate_export.py PATH BYTE_COUNT. Writes an Apple Health export of the 60 days before 2024-03-31, and prints pandas' aggregates."""

import json
import sys

import numpy as np
import pandas as pd

TODAY, RECORD_SIZE = pd.Timestamp("2024-03-31"), 400
DEVICE = "&lt;&lt;HKDevice: 0x283e1c0f0&gt;, name:Apple Watch, manufacturer:Apple Inc., model:Watch, hardware:Watch6,2, software:10.3&gt;"
path, count, random = sys.argv[1], int(sys.argv[2]) // RECORD_SIZE // 10, np.random.default_rng(1)
first_second = int(TODAY.timestamp()) - 60 * 86400


def draw_frame(kind, size, duration, mean):
    slots = np.sort(random.choice(60 * 86400 // max(1, duration), size, replace=False))
    start = first_second + slots * max(1, duration)
    offset = np.where((start // 86400) % 20 < 5, -8, 7)  # The patient travels.
    return pd.DataFrame({"kind": kind, "start": start, "end": start + duration, "offset": offset, "value": random.poisson(mean, size) + 1.0, "unit": "count"})


pulse = draw_frame("HeartRate", 4 * count, 0, 70).assign(unit="count/min")
steps = draw_frame("StepCount", 2 * count, 4, 6)
weight = draw_frame("BodyMass", count, 0, 70).assign(unit="kg")
weight.loc[::2, "unit"] = "lb"
# The phone repeats some pulses, and counts fewer steps in part of the watch's intervals.
copies = [pulse.iloc[::4], steps.iloc[::2].assign(start=lambda f: f.start + 1, value=lambda f: f.value - 1), draw_frame("FlightsClimbed", count, 0, 2)]
with open(path, "w") as file:
    file.write('<?xml version="1.0" encoding="UTF-8"?>\n<HealthData locale="en_US">\n <ExportDate value="2024-03-31 09:00:00 +0700"/>\n')
    for frame in pulse, steps, weight, *copies:
        starts, ends = (np.datetime_as_string((frame[key] + 3600 * frame.offset).to_numpy().astype("datetime64[s]")) for key in ("start", "end"))
        for kind, unit, offset, value, start, end in zip(frame.kind, frame.unit, frame.offset, frame.value, starts, ends, strict=True):
            start, end = (f"{text.replace('T', ' ')} {offset:+03d}00" for text in (start, end))
            file.write(f' <Record type="HKQuantityTypeIdentifier{kind}" sourceName="Lan\'s Apple Watch" sourceVersion="10.3.1" device="{DEVICE}" unit="{unit}" creationDate="{end}" startDate="{start}" endDate="{end}" value="{value:g}"/>\n')
    file.write("</HealthData>\n")

weight["value"] *= np.where(weight.unit == "lb", 0.45359237, 1)
for frame in pulse, steps, weight:
    frame["day"] = pd.to_datetime(np.maximum(frame.start, frame.end - 1) + 3600 * frame.offset, unit="s").dt.normalize()
rows = []
for last_day in pd.date_range(end=TODAY - pd.Timedelta(days=1), periods=4, freq="7D")[::-1]:
    p, s, w = (frame[frame.day.between(last_day - pd.Timedelta(days=29), last_day)] for frame in (pulse, steps, weight))
    rows.append([p.value.mean(), p.value.max(), len(p), s.value.sum(), s.groupby("day").value.sum().mean(), w.value.iloc[-1], w.value.min()])
print(json.dumps(rows))
