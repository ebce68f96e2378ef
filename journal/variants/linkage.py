"""Share of mandates that two studies' manifests link, by the turns that a device missed. See ../measurements/fourth-review.md."""

import numpy as np

PATIENT_COUNT, TURN_COUNT, STEP_COUNT, PHASE_COUNT, AVAILABILITY = 4080, 35, 20, 255, 0.7
random = np.random.default_rng(1)
for correlation_rotations in (0.1, 1, 10):
    is_online = random.random((PATIENT_COUNT, TURN_COUNT * STEP_COUNT)) < AVAILABILITY
    for step in range(1, is_online.shape[1]):
        is_kept = random.random(PATIENT_COUNT) < np.exp(-1 / STEP_COUNT / correlation_rotations)
        is_online[is_kept, step] = is_online[is_kept, step - 1]
    for dropout in (0, 0.3):
        shares = []
        for is_aligned, phase_count in ((False, 1), (True, 4), (True, PHASE_COUNT)):
            offsets, phases = random.integers(STEP_COUNT, size=(2, PATIENT_COUNT, 1)), random.integers(phase_count, size=PATIENT_COUNT)
            first, second = (
                2.0 * (np.take_along_axis(is_online, offset + STEP_COUNT * np.arange(TURN_COUNT), 1)
                       & (random.random((PATIENT_COUNT, TURN_COUNT)) >= dropout)) - 1
                for offset in (offsets[0], offsets[0 if is_aligned else 1])
            )
            scores = first @ second.T + random.random(PATIENT_COUNT) + 1000 * (phases[:, None] == phases)
            shares.append(f"{np.mean(scores.argmax(1) == np.arange(PATIENT_COUNT)):.1%}")
        print(correlation_rotations, dropout, *shares)
