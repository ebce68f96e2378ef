import time

from portal_harness import IS_CONTROL, Browser, Cluster, run_case, wait_until


def check_case():
    cluster = Cluster(ledger_count=1)
    study_id = cluster.create_study("heart")
    other_study_id = cluster.create_study("sleep")
    browser = Browser("shared", cluster.portal_port)
    patient_id, _ = browser.enroll_patient(cluster)
    browser.link_device(cluster, "watch.json")
    browser.grant_consent(study_id)
    browser.end_session()
    browser.start_session()
    if not IS_CONTROL:
        # With the storage quota exceeded, IndexedDB reads and deletions succeed, and put fails.
        browser.call_devtools("Storage.overrideQuotaForOrigin", origin=browser.origin, quotaSize=1)
    browser.open_page()
    browser.wait_for_text("#own-studies", "Taking part")
    first_tab, _ = browser.open_tab()
    browser.open_page()
    for selector in "#show-view-account", "#remove-key", "[name=revoke]", "#dialog-submit":
        browser.click_element(selector)
    wait_until(lambda: browser.has_element("#enroll"), "key is shown as removed")
    time.sleep(3)
    print("after the removal:", browser.get_text("#status"))
    browser.call_driver("DELETE", "/window")
    browser.select_tab(first_tab)
    time.sleep(10)
    has_key = browser.has_element("#patient-id")
    if has_key:
        browser.grant_consent(other_study_id)
        time.sleep(3)
    return (
        not has_key,
        f"the other tab has the key: {has_key}; active studies: {cluster.list_active_studies(patient_id)}",
    )


run_case(check_case)
