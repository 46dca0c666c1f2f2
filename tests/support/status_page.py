"""`lemark status-page` in a browser."""

from support.programs import find_free_ports, wait_until


def get_text(browser, selector):
    """Reads in one step, because the page replaces its elements every second."""
    return browser.execute_script("return document.querySelector(arguments[0])?.innerText ?? ''", selector)


def open_status_page(cluster, browser):
    address = f"127.0.0.1:{find_free_ports(1)[0]}"
    server = cluster.start_command("status-page", "--listen", address, "--interval", 0.25)
    assert address in server.stderr.readline()
    browser.get(f"http://{address}/")
    return server, address


def wait_for_card(browser, selector, text):
    wait_until(lambda: text in get_text(browser, selector), f"{selector} shows {text!r}")
